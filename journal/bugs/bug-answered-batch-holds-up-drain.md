# A batch that had been answered could hold up the agent's drain

**Found by:** A fixer, which is a model, by running the agent's tests on crowded cores.

**How it showed:** `TestADrainGivesAllItsTimeToASenderWithNoSession` failed now and then: a drain with nothing to wait for took 50 ms. Under the race detector on three crowded cores, it failed 107 times in up to 30,000 runs.

**Cause:** The goroutine that records a batch gave its answer first, and only then stopped counting as busy.

**Fix:** It stops counting first. The handler still counts until it has replied.

**Test:** The same, unchanged.
