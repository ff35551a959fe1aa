# With a frozen agent, a Java plan's `join` waited for baseline

**Found by:** A tester, which is a model.

**How it showed:** It waited 8 s under a cutoff of 150 ms.

**Cause:** The only timer was set once baseline had ended.

**Fix:** Each run has a timer for its cutoff. So has each wait under asyncio, which had the same gap.

**Tests:** `testAFrozenAgentHoldsNoJoinPastTheCutoffWhileBaselineRuns`.
