# An import lost all that was learned of named outcomes

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** A plan with `rank_by` was worth 3 and 0.3 in two segments. After an import or a restore it was worth 1 in both.

**Cause:** A controller with no configuration told the ledger to follow no outcome, and the ledger deleted every estimator that was not wanted.

**Fix:** A controller with no plans says nothing of outcomes. The ledger also shelves the estimators that a configuration drops, so a wrong file that is rolled back, or `--config=replace`, loses none.

**Test:** `TestAControllerWithNoPlansLeavesTheLedgersOutcomesAlone` in internal/control/controller, and `TestAnOutcomeThatIsDroppedAndFollowedAgainKeepsItsEstimates` in internal/value/ledger.

**Cost:** The memory of up to 8 more estimators than the ledger has followed before. A member of 0.4 still deletes them.
