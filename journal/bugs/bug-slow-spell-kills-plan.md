# A cost that was once too high switched a plan off for good

Also found as `small-size-kills-plan`.

**Found by** a tester, which is a model.

**How it showed.** Baseline and a plan's hosts were slow for 20 s, or one client gave a `Size` of 0.001. Afterwards every attempt was refused, with the pool idle, and restarts did not help.

**Cause.** Dispatchers refuse a job whose learned cost does not fit the cutoff, so no gate measured it again. The cost never faded, and was saved with the terms.

**Fix.** A stage that could run and has not for 3 s has its cost halved every second. That stops at the declared cost, unless attempts are still too tight, so a declared cost that is far too high is corrected too.
Work that is begun and lost puts the measured cost back. A stop, a lull or an outage leaves it alone. Work on requests under a twentieth of the usual size teaches no cost.
A host's pace at the dispatcher, and a gate's own costs, already fade with time.

**What failed.** Doubting after 3 s under a cut for harm too. The cut starves plans on purpose, and their costs then fell: `TestTheLimiterKeepsP99WhenClientsAreTheBottleneck` had a p99 of 66.7 ms against 59.0.
Costs are trusted for 30 s there. That test is marginal, so some of the difference may be chance.

**Since replaced.** This fix [forgot costs](bug-closed-cap-forgets-cost.md) and [ignored small requests](bug-small-requests-teach-no-cost.md).

**Test.** `costs_test.go` in `internal/control/policy`.

**Cost.** A plan that truly does not fit is tried again every few seconds, and that work is lost. It was not measured.
