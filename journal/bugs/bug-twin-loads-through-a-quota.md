# A loading copy had baseline throttled

- **Symptom:** Under a shared quota of half a core, a copy that loaded on four threads or processes had baseline throttled in 4, 9 and 3 periods. A tester, a model, found it.
- **Cause:** From reading the code, there were three. New processes were not counted for up to half a second. A frozen copy did not seem to compute, so the first look after a thaw came 12 ms later, which is the whole quota on four cores. And any late look costs as many times more as the copy has threads.
- **Fix:** Until it has answered a call, or listens and rests, the copy may run on only as many cores as the quota could fill. It is charged for all of those while it is thawed, whatever its clocks show. A look follows each thaw within 1 ms. The parts were not measured apart.
- **Result:** No period was throttled in three runs of each loader, of 360 periods each. The copy served within 24 s.
- **Cost:** A loader that waits for a disk, or has fewer threads than those cores, gets less than the allowance.
- **Limit:** The sidecar, and not the kernel, ends each turn. A loaded copy whose calls each use many threads can still overrun. The margin then doubles.
- **Tests:** `TestACopyThatLoadsUnderASharedQuotaHasOnlyTheCoresThatThisCouldFill`, `TestALoadingCopyIsChargedForAllTheCoresOfItsFenceUntilItRests`.
