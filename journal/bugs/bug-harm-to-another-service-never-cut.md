# A plan that harmed another service was never cut

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** The victim's p99 went from 47 to 145 ms, or a fifth of its requests failed, for as long as the plan ran.

**Cause:** Each service's governor saw only its own endpoints and plans.

**Fix:** One more scope, `governor.Across`, sees all services' endpoints, and suspects only other services' plans. It waits while the victim's own governor probes, since two probes at once would each take the credit. Its lasting cuts are saved with the plan.

**Test:** `TestAPlanThatHarmsAnotherServiceIsCut` and `TestAServiceThatHarmsItselfGetsNoOtherCut` in internal/control/services.

**Not chosen:** One scope in place of all. It holds 1,024 pairs of a plan and an endpoint, so large clusters would lose the guard that each service has.

**Cost:** One service's own trouble can pause the others' plans, within the 1.5% of the time that bystanders' probes get.

**Not shown:** Dispatchers still govern each service apart, so such harm in a few cells of many may not be cut.
