# Small requests taught no cost, and understated ones outbid the rest

**Found by** a tester, which is a model. The fix for [small-size-kills-plan](bug-slow-spell-kills-plan.md) caused the first half.

**How it showed.** A service whose requests are all small left its plan at the declared cost, whatever it took. A client that gave a `Size` of 0.001 for ordinary work won the plan for all its requests.

**Cause.** Gates reported one sum for each stage. The leader could not tell honest small work from understated work, so it ignored both. It also remembered 20 units of size, which is 200,000 requests of 0.0001.

**Fix.** Gates report work by class of size. A small class teaches the cost like any other, unless it costs over eight times as much per unit as the usual sizes.
Then it is set apart, and the terms give it a surcharge, so that it pays what it costs. The memory shrinks with the usual size.

**Not chosen.** A least size, which overcharges honest small requests. A fit of fixed and variable cost, which has no answer while only one size runs.

**Test.** `TestSmallRequestsTeachTheirCost`, `TestAClientThatUnderstatesItsSizesOutbidsNobody` and `TestOrdinaryRequestsGetAPlanWhoseCostTinyOnesTaught` in `internal/control/policy`.

**Cost.** A few more numbers in each gate's report. The surcharge applies to a request's draws on caps too, so a cap that only such requests use is not filled.
An understatement by less than eight times still pays off. An older SDK ignores the surcharge.
With the other changes to costs, harvest stayed at 0.657 in `steady` and 0.630 in `value-drift` (`ebb lab sim --pairs 3 --no-more-pairs`).
