# A Java `run` inside a plan ran plans, and entered the ledger

**Found by:** A tester, which is a model.

**How it showed:** 299 of 300 inner runs had an assignment.

**Cause:** Nothing marked a plan's thread.

**Fix:** A plan, its parts, its reads and its local stages run with a mark, under which `run` is `excluded`. A thread that the plan starts itself has none.

**Tests:** `testARunInsideAPlanIsExcluded`.
