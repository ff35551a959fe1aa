# A drain's GOAWAY made idle httpx connections lose their next request

- **Found by:** a tester, which is a model.
- **How it showed:** 40 of 40 requests sent 0.5 s after SIGTERM failed with `ConnectionTerminated`.
- **Cause:** The GOAWAY named no real last stream, and came even with calls open. httpx repeats a request only if its stream is over the last, and reads nothing after a GOAWAY.
- **Fix:** A caller that is idle or asks one thing at a time gets a final GOAWAY when it has no call open, and no later stream reaches the backend. A caller that opens a stream beside another still gets the graceful one, since it may have more on their way.
- **Test:** `TestADrainSendsACallerAwayWithoutLosingItsCalls` in `internal/client/front`.
- **Not shown:** the tester's script was not run again with its httpx, 0.28.1. httpx 0.23.3 fails 40 of 40 with the fix, and 40 of 40 with no front too.
- **Cost:** a call that crosses the final GOAWAY is refused, which gRPC, Go and httpx repeat by themselves. httpx with overlapping calls on one connection still fails those, as it does at any server's graceful stop.
