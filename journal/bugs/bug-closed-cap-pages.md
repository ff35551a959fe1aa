# A cap of `0/s` paged `EbbCapBroken`

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** The alert fired with no gate drawing anything.

**Cause:** Use is a fading mean, and 2e-17 is over 1.05 times zero.

**Fix:** The rule allows 0.001 a second, and `EbbBaselineHarmed` counts extra work from a thousandth of the cores.

**Test:** deploy/prometheus/alerts_test.yaml, run by `TestAlertRules` in cmd/ebb.
