# One second of errors in each minute ended nearly all extra work

**Found by** a tester, which is a model, checking [the guard for failed baselines](bug-failed-baselines-are-no-harm.md).

**How it showed.** Another service failed 30 requests once a minute. A harmless plan fell from 85% of requests to 1%, for good.

**Cause.** Patience needs four spells in one rest. A rest of 160 s held only three.

**Fix.** Each cut begins the whole rest anew.

**Result.** In minutes 6 to 9 of the tester's script, 41% and 69% were enhanced. Both runs shared busy cores. In the first the plan came back two minutes late, and in the second the ninth spell brought a cut again. Neither was traced.

**Test.** `TestRareFailuresThatAreNotAPlansDoingCostLittle`: 98% of requests attempt the plan from the eighth minute, against 2%.

**Left.** Such spells still cost about five minutes in fifteen, since patience ends. Spells a little over 160 s apart never earn it.
