# A plan that did not run forgot its cost

**Found by** a tester, which is a model. The fix for [a slow spell](bug-slow-spell-kills-plan.md) caused it.

**How it showed.** While a cap was at 0/s, a measured cost fell back to the declared one. Prices were wrong when the cap opened.

**Cause.** A cost was doubted whenever its plan did not run, unless the reason was on a list. The list was short.

**Fix.** The list is gone. A cost is doubted only on evidence that it is the obstacle: attempts are being refused, or the plan would win requests if it were cheaper.

**Test.** `TestACostOutlastsWhateverElseKeepsAPlanFromRunning` and `TestADarkPlanThatItsCostPricesOutIsMeasuredAgain` in `internal/control/policy`.

**What failed.** Leaving a priced-out live plan to exploration. Its budget is in CPU, so a cost that is far too high stops that too.

**Cost.** A plan that is outbid, and explored less than once in 3 s, still sees its cost fall to the declared one until it next runs.
