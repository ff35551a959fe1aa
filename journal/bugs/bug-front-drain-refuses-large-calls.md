# A draining front refused calls that crossed its GOAWAY

- **Found by:** a tester, which is a model, while trying to break a fix.
- **How it showed:** 44 gRPC calls of 600 kB failed in 10 drains, and Node lost calls of any size.
- **Cause:** [A fix for httpx](bug-front-drain-goaway-loses-next-request.md) sent a final GOAWAY with no warning. Its author, a model, guessed that gRPC repeats a refused call. It does so only up to 256 KiB, and Node never does.
- **Fix:** The first GOAWAY refuses nothing. A final one follows 250 ms later, only on an idle connection that has carried no gRPC.
- **Test:** `TestADrainWarnsACallerBeforeItNamesTheLastStream` in `internal/client/front`.
- **Cost:** see that fix.
