# The audit split no plan, and its grace hid held replies (K37, K48)

**Found by** a reviewer, which is a model.

**How it showed.** A run with 269 replies held up to 158 ms past their deadline passed. Split plans had been audited only with a patched constant.

**Cause.** Every reply had 250 ms of grace, and one that met any stall of its process was not judged at all. Every request was too small to split.

**Fix.** Each request sets a timer for its deadline, which shows how late the machine is, and must leave within 25 ms of it. A stall is subtracted, and excuses nothing else. The test on loopback allows 1 s, where it allowed a minute.
One request in 21 is 16 times as large, and a history with no split plan is `UNTESTED`.

**Test.** Four more cases in `TestEachDoctoredHistoryIsCaughtByItsOwnCheck`. The live test waits for a split plan.

**Not built.** Reading each thread's wait for a core from the kernel. It takes a file for each thread, and misses stolen time.
