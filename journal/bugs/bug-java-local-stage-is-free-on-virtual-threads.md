# A Java plan's local stage cost nothing on a virtual thread

**Found by:** A tester, which is a model.

**How it showed:** 1,877 plans computed for 7.5 s, and `ebb value` gave them no CPU. 0.4 has it too.

**Cause:** A virtual thread's CPU clock reads -1, at the start and at the end.

**Fix:** Such a stage is charged its elapsed time, which is too much on a busy machine and never too little.

**Test:** `testALocalStageIsChargedOnAThreadWithNoCpuClock`, which switches the clock off, since JDK 17 has no virtual threads.
