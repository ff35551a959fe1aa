# Value was set against the cost of another time

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** After a rollback, a version's net went from -15.9 to +7.4. After a restore into a new cluster (restored-value-has-no-cost), from -34,010 to +4,157.

**Cause:** The controller kept the cost of the configured version only, and `ebb value` subtracted whatever it had from the value of all records.

**Fix:** The controller keeps and saves accounts for 256 versions, and counts each one's enhanced replies. A net value is given only if value and cost cover the same number to within a quarter, and its interval allows for the gap. That one rule also covers a prune, a lost ledger and lost notices. CPU of a stage that the plan does not name, as `Forward` may make, is its cost too; a reviewer, also a model, found that by reading.

**Test:** `TestAVersionsCostOutlastsItsPlaceInTheConfiguration` and `TestCPUOfAStageThatThePlanDoesNotNameIsItsCostToo` in internal/control/policy, and `TestNetValueNeedsCostAndValueOfTheSameReplies` in cmd/ebb. An existing test expected a net value from a controller that had seen no cost, and expects the note.

**Left:** a version whose cost began under 48a21cb has no count of replies, and gets its net value unchecked.
