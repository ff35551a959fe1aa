# A stop was confirmed over hung calls that a restarted proxy knew of

- **Found by:** a tester, which is a model.
- **How it showed:** Two extra calls hung in a Node backend, and its proxy was restarted. `ebb stop --wait` said "Confirmed at every gate" while they ran.
- **Cause:** The new proxy kept their slots, but did not report them as running.
- **Fix:** It reports them for as long as it keeps their slots. Calls that no proxy noted do not count by themselves, since they may be baseline's.
- **Test:** `TestAnInheritedHungCallCountsAgainstAStopUntilItEnds` in `internal/host/proxy`.
- **Cost:** Nothing shows the end of a call whose backend has closed its connection. So it holds up `ebb stop --wait` until the backend is restarted or its file in `/dev/shm` is removed.
