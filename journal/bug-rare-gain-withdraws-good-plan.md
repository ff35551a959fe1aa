# Real rare outcomes were taken for wild ones

Also found as `rare-harm-brings-plan-back`.

**Found by** a tester, which is a model. The guard against wild outcomes caused it.

**How it showed.** A plan that loses a little on most replies and gains 400 on 1 in 200 was withdrawn in seconds, for good.
Its mirror, with a rare large loss, was rightly withdrawn and then came back.

**Cause.** The usual range came from windows of a whole segment's outcomes. The first windows are short, and after a withdrawal few replies have the plan, so most windows held no rare outcome.
Those outcomes were then clipped, and the stretches that held them were left out.

**Fix.** Each arm of a cell follows the sizes of its outcomes, by a clock that counts that arm's outcomes. A size that keeps coming widens the range for both arms, until it has stayed away for 20 of its usual gaps.
The controller does not act on harm until it rests on 2,000 enhanced replies or 12 s, since a first second often holds no rare gain at all.

**What failed.** Leaving early harm out of the estimates themselves also hid the signs of lopsided outcomes, so the controller makes that choice.

**Left.** Outcomes rarer than 1 in 2,000 are still clipped. A quiet segment can still be withdrawn before its first rare gains come.

**Test.** `rare_test.go` in `internal/value/uplift`, and `TestHarmOnAFewSecondsOfFewRepliesWithdrawsNothing` in `internal/control/policy`.

**Cost.** Gross harm is served for up to 12 s or 2,000 replies longer. A cell takes about 1.5 KB more memory. The time for each record was not measured.
