# After the backend died, open calls waited for another call's unread answer

- **Found by:** a tester, which is a model.
- **How it showed:** A Node caller that read its answers in order hung on the first, while the second's enhanced answer waited for window.
- **Cause:** Unfinished streams were forgotten in silence. Their only signal was the close, which waited for the other streams.
- **Fix:** If a whole answer keeps the connection open, the unfinished streams are reset at once. Otherwise the close tells them, since gRPC reports a close as `Unavailable`, and a reset as `Internal`. `REFUSED_STREAM` would have said that the backend never saw them.
- **Test:** `TestAfterTheBackendsEndOpenCallsFailAndWholeAnswersGoOn` in `internal/client/front`.
- **Cost:** none.
