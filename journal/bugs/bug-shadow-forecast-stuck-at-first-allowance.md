# A shadow plan's forecast was stuck at the safe start's first allowance

**Found by** a tester, which is a model.

**How it showed.** At 1,000 requests/s with the pool idle, `TARGET` stayed at 12% for a shadow plan that won 95% once live. 48a21cb forecasts 100%: the safe start (88e956b) caused this.

**Cause.** `marketFor` in `policy/preview.go` copied the plans' allowances of attempts. A shadow plan makes none, so its own never rose.

**Fix.** The preview has no allowances: it is the market once every plan has grown. The tester's script now forecasts 100%, against 93% live. A first run on one crowded core gave up waiting for the live plan to grow.

**Test.** `TestAShadowPlansForecastIsNotHeldToTheFirstAllowance`. The older tests of forecasts ran with no clock, and so with no safe start.

**Cost.** None.
