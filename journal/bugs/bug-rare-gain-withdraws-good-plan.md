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
A plan that loses 0.5 and gains 10,000 on 1 reply in 5,000 reads as harmful for good (`TestAGainThatIsRarerThanOneIn2000IsNotReadAsHarm`, expected to fail).
Moving the bound to 1 in 20,000 was tried. That plan then read as harmful at 7 to 22 looks of 100, and not 71 to 99. But where such outcomes have nothing to do with the plan, a harm that had been caught in 3 s was missed for over 10 minutes, in 6 runs of 6. Served harm is the worse error, so the bound stays.

**Test.** `rare_test.go` in `internal/value/uplift`, and `TestHarmOnAFewSecondsOfFewRepliesWithdrawsNothing` in `internal/control/policy`.

**Cost.** Gross harm is served for up to 12 s or 2,000 replies longer. A cell takes about 1.5 KB more memory. The time for each record was not measured.

Rare outcomes that have nothing to do with the plan now count as the noise that they are. A tester added ±400 to 1 outcome in 400, and 5 of 8 harmful segments were still served after 170 s, against none after 20 s before.
At 400 requests/s with 10% held out, that noise needs 43 s to show a harm of 1 at 95%, and 171 s for 0.5. Over 16 seeds the running estimate took a median of 41 s (worst 70) and 90 s (worst 522). So it is as quick as the data allow, and the old speed came from clipping.
