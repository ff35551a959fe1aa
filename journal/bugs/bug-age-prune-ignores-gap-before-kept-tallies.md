# A prune by age deleted kept tallies across a gap

**Found by:** A tester, which is a model.

**How it showed:** After `--keep-tallies`, `prune --before 30d` took the 1,645 requests before a long pause to 0.

**Cause:** Only records counted as busy time.

**Fix:** Each kept hour counts too.

**Tests:** `TestAPruneByAgeStopsAtAGapAfterKeptTallies`.
