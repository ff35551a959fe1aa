# A plan that hints sent to few requests escaped its guardrail

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** At twice its tolerated loss, it still served 93% of its targets after 120 s.

**Cause:** Verdicts weighed a request by p(1-p), so those that were only explored diluted the loss. Reports weigh by replies.

**Fix:** Within a cohort, a treated request weighs 1 and a control p/(1-p). Cohorts then count by their precision. Where all have one chance, that is the old weight. Cohorts saved by 0.4 keep theirs, also for late outcomes.
A withdrawn plan is explored on all requests alike, which would soon prove the guardrail kept. So a cohort also sums the effect on everyone. A clear gap between the two is charged to the cohorts in which nobody was chosen.

**Test:** `TestAGuardrailBindsTheRepliesThatWereServed`.

**A wrong first try:** weighing by replies across time too. A time with few controls drowned the others, and `TestAHarmfulPlanIsWithdrawnFromMoreSegmentsThanTheTermsList` left 10.5% served, against 7% allowed. It is now 3.7%.

**Cost:** a cohort is nearly twice as large. A plan with such a gap may stay out for 7 days after it is mended, unless it gets a new version.
