# A plan on two empty pools was advised no core of either

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** With the shipped autoscaler, extra work never started.

**Cause:** Each pool's demand was drawn with the other at its present size.

**Fix:** The plan's other pools of replicas count as being there in any amount, at their cost. A pool that can stand in for this one does not, or each would be advised nothing.

**Test:** `TestAPlanOnTwoEmptyPoolsIsAdvisedBoth` in internal/control/services.
