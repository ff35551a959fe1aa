# A plan that hints sent to few requests escaped its guardrail

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** At twice its tolerated loss, it still served 93% of its targets after 120 s.

**Cause:** Verdicts weighed a request by p(1-p), so those that were only explored diluted the loss. Reports weigh by replies.

**Fix:** Within a cohort, a treated request weighs 1 and a control p/(1-p). Cohorts then count by their precision. Where all have one chance, that is the old weight. Cohorts saved by 0.4 keep theirs, also for late outcomes.
A withdrawn plan is explored on all requests alike, which would soon prove the guardrail kept. So a cohort also sums the effect on everyone. A clear gap between the two is charged to the cohorts in which nobody was chosen.

**Test:** `TestAGuardrailBindsTheRepliesThatWereServed`.

**A wrong first try:** weighing by replies across time too. A time with few controls drowned the others, and `TestAHarmfulPlanIsWithdrawnFromMoreSegmentsThanTheTermsList` left 10.5% served, against 7% allowed. It is now 3.7%.

**Cost:** a cohort is nearly twice as large. A plan with such a gap may stay out for 7 days after it is mended, unless it gets a new version.

Harm that is the same for all requests is proven later where most are only explored. A scratch test gave the estimator 60 requests/s at a chance of 0.98 and 240 at 0.02, with noise of 0.3, for five minutes and 100 seeds.
A loss of 0.1 was proven in a median of 105 s, against 30 s before. With no loss, neither version condemned any. `go run -C bench ./estimators shipped 'shipped, missing is zero'` prints the same as before.
