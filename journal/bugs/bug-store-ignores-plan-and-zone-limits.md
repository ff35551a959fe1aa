# A limit of 50% left a plan most of its load on a store

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** It kept 74 to 92% of what it took with no limit.

**Cause:** A store's spare capacity was its windows' size, which includes room to wait. A limit makes reads quick, so more turns seemed to fit. Stores were also overbooked under a limit.

**Fix:** Under a limit, the windows count only in the ratio of the median read to the p99, which stands for a read in a full window. Nothing is overbooked.

**Test:** `TestALimitOnAStoreIsAShareOfWhatFullWindowsWouldServe` in internal/control/policy.

**Cost:** A store whose reads vary for other reasons gets less than its limit. On real processes and shared cores, a limit of 50% left 38% of the load.
