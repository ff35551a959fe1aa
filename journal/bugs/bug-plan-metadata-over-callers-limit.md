# A plan's answer with large metadata failed the call

- **Found by:** a tester, which is a model.
- **How it showed:** With 20 kB of trailers and a caller's limit of 16 KiB, 41 of 50 calls failed, and grpc-go dropped the connection.
- **Cause:** Only the characters of a plan's headers were checked.
- **Fix:** The plan fails if its head or trailer is over 7 KiB or 90 fields, over either version of HTTP, or within 1 KiB of a lower limit that the caller states. A higher stated limit is not believed, since grpcio states 16 KiB and starts to refuse at 8.
- **Test:** `TestWhatMustStayBaseline`, `TestAPlansHeadersKeepToTheCallersStatedLimit` in `internal/client/front`.
- **Cost:** callers that would have taken more get baseline, and the log says why.
