# Another service's healthy burst stopped a harmless plan

**Found by** a tester, which is a model, checking [the fix that caused it](bug-failure-guard-creeps-up.md).

**How it showed.** An endpoint fails a steady 3% by itself. After most bursts of another, its plan stopped for 20 to 40 s. Harvest fell from 82% to between 27 and 40%.

**Cause.** The burst diluted the fleet's share of failures, which was taken as the new usual share. That could no longer rise.

**Fix.** A few steps lower the usual share only if fewer fail in a second too. A minute's count still lowers it by the share alone. A trial also needs more failures in a second.

**Result.** The tester's script had 79% and 82%, and 82% with `PERIOD=30`. A first fix left out the rule for trials, and lowered the share on a handful of failures. It had 36%.

**Test.** `TestAHealthyBurstDoesNotLowerTheUsualFailures`.

**Left.** A burst that is over a third of a minute's requests can still bring a cut. After traffic has fallen, a slow rise in the share of failures is seen only once their number has risen too.

**A later tester's lead.** After traffic fell from 200 to 25 requests/s, a harmful plan made 3.9% of requests fail, against 2.5% without the rule that more must fail in a second (ac6d589), in four runs each. Two first cuts took 140 to 160 s.
