# A slow caller's answer stopped short after the backend had gone

- **Found by:** a tester, which is a model.
- **How it showed:** A caller that read 900 kB at 60 kB/s got 589,815 bytes, and then neither data nor an end.
- **Cause:** A failed write to the backend put a 5 s deadline on writes to the caller. Over HTTP/1 that frees a caller that reads nothing until its upload is taken. The HTTP/2 relay reads on regardless, and never needed it.
- **Fix:** HTTP/2 sets no such deadline. With the backend gone, the front itself acknowledges the caller's pings and settings.
- **Test:** `TestAfterTheBackendsEndOpenCallsFailAndWholeAnswersGoOn` in `internal/client/front`.
- **Cost:** none.
