# A lapse of the lease made a hung replica ready for good

- **Found by:** a tester, which is a model, while trying to break a fix.
- **How it showed:** Every warm-up call ran past `--timeout`. After the server had been down for 6 s, `/readyz` was 200 for good.
- **Cause:** [The fix for failed warm-ups](bug-lease-gap-makes-broken-replica-ready.md) left out all hung ones.
- **Fix:** One that the proxy hangs up on counts as failed. Only one that keeps its slot does not, since no other may follow it.
- **Test:** `TestAnExcuseDoesNotOutweighAFailedWarmUp` in `internal/host/proxy`.
- **Cost:** as for that fix.
