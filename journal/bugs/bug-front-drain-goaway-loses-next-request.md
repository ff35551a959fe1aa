# A drain's GOAWAY made idle httpx connections lose their next request

- **Found by:** a tester, which is a model.
- **How it showed:** 40 of 40 requests sent 0.5 s after SIGTERM failed with `ConnectionTerminated`.
- **Cause:** The GOAWAY named no real last stream, and came even with calls open. httpx repeats a request only if its stream is over the last, and reads nothing after a GOAWAY.
- **Fix:** the first GOAWAY still refuses nothing. If the caller is not gRPC, and is still there and idle 250 ms later, a second one names its last stream, and no later stream reaches the backend.
- **Tried first:** a final GOAWAY with no warning, which [lost other callers' calls](bug-front-drain-refuses-large-calls.md).
- **Test:** `TestADrainWarnsACallerBeforeItNamesTheLastStream` in `internal/client/front`.
- **Not shown:** the tester's script was not run again with its httpx, 0.28.1. httpx 0.23.3 fails 40 of 40 with the fix, and 40 of 40 with no front too.
- **Cost:** a caller that opens a stream 250 ms after the first GOAWAY, without having read it, has that stream refused. httpx still fails a call that is open at the first GOAWAY or made within those 250 ms.
