# A small limit on a plan or zone was passed on a store

**Found by:** A tester, which is a model, at 9b1c04e7.

**How it showed:** A store could serve 500 reads a second. Under `ebb limit 5%` on the plan or its zone, it got 35 to 46.

**Cause:** [The earlier fix](bug-store-ignores-plan-and-zone-limits.md) takes the p99 of the last 3 s for a read in a full window. Under a small limit no window is full, so that fell to the median. The windows kept their size, with all its room to wait.

**Fix:** The leader keeps the time of reads from when windows were last full: when a plan was refused, or they had grown. It is saved for a successor. The case then had 10 and 16 reads a second, on crowded cores.

**Considered:** Taking a slow read for a full window's would need no memory, but would leave almost nothing of a quick store that was never full. Shortening slow reads, [as a limit on all work did](bug-limit-makes-every-store-read-slow.md), would shrink the windows of other plans and zones.

**Test:** `TestASmallLimitHoldsOnAStoreWhoseReadsNoLongerWait`.

**Cost:** A stall just as windows were last full keeps a limited plan lower until they are full again, at worst by the ratio of a usual read to a slow one. A save has one more field, which 0.4 ignores.
