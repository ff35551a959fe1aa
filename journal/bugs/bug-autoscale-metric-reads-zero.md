# The metric to autoscale on read 0 for busy hosts

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** When a pool's gates withdrew from extra work, or its relay died, `ebb_resource_baseline_utilization_ratio` went from 0.75 to 0.

**Cause:** A pool with no gate usable for extra work was shown as all zeros, and unknown was exported as 0.

**Fix:** Use is given while any gate reports it. Otherwise, as under a new leader, the metric is left out.

**Test:** `TestBaselineUseIsTrueOrUnknown` in internal/control/policy.
