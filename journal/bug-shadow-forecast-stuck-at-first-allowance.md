# A shadow plan's forecast is stuck at the safe start's first allowance

**Open.** No fix has been tried.

**Found by** a tester, which is a model.

**How it showed.** At 1,000 requests/s with the pool idle, `TARGET` stayed at 12% for a shadow plan that won 95% once live. 48a21cb forecasts 100%: the safe start (88e956b) caused this.

**Cause, by reading.** `marketFor` in `policy/preview.go` copies the plan's allowance of attempts. A shadow plan makes none, so that never rises. The preview should leave it unbounded.

**Test.** `bench/cases/shadow-forecast-stuck-at-first-allowance` exits 1. `CONTROL=1` leaves the trigger out.
