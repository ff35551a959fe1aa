# A lapse of the lease made a broken replica ready for good

- **Found by:** a tester, which is a model. dd529c7 caused it, though a stop or the local switch had done the same before.
- **How it showed:** A backend passed its probe, and failed every warm-up call. After the server had been down for 6 s, its proxy's `/readyz` was 200 for good.
- **Cause:** A warm-up that cannot run is excused. That took no account of the ones that had run and failed, and nothing ended it.
- **Fix:** There is no excuse for a minute after a failed warm-up, and the next failure ends one given later. A hung warm-up that keeps its slot does not count, since [that must not keep baseline away](bug-keep-free-hung-warm-up-never-ready.md).
- **Rejected, by reasoning:** No excuse at all after a failure: a model that loads during a long stop or outage would never get baseline. Ending an excuse that came before any failure: a wrong `--warmup` would take every replica from baseline at the end of a stop. In those two cases readiness goes by `--health` alone.
- **Test:** `TestAnExcuseDoesNotOutweighAFailedWarmUp` in `internal/host/proxy`.
- **Cost:** A replica whose warm-ups were still failing when a stop or an outage began is ready up to a minute later.
