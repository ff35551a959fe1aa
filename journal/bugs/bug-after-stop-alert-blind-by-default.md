# `EbbExtraWorkAfterStop` was blind at one scrape a minute

**Found by:** A tester, which is a model, at 48a21cb, in a later pass.

**How it showed:** A gate worked on through a stop, and no alert came.

**Cause:** `rate` over one minute needs two samples.

**Fix:** The rule compares the last two scrapes of each gate that is still there.

**Test:** deploy/prometheus/alerts_test.yaml, run by `TestAlertRules` in cmd/ebb.
