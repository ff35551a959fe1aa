# A busier service held a smaller one at a fifth of its coverage

Also found as `small-service-stuck-ramping`.

**Found by** two testers, which are models.

**How it showed.** Two services shared a cluster, each with its own plan. Four fifths of the smaller one's requests ended as `ramping`, for good, with its pool idle.

**Cause.** The leader set a plan's ceiling from its share of the whole fleet's requests, and each client applied that to its own.

**Fix.** The ceiling is set from the requests that can have the plan, which helps older clients too. And a client lifts a ceiling that it has been over for 8 s, since its requests are in the prices by then.
That covers services that share a plan and differ in their hints. Deleting ceilings was not tried: they damp a release that inflates hints until prices follow.

**Test.** `TestAnotherServicesRequestsDoNotLowerAPlansCeiling` in `internal/control/policy`, and `TestAClientThatStaysUnlikeTheFleetIsNotHeldDownForGood` in `internal/client/choose`.

**Cost.** A client whose ceiling is lifted is not damped if its hints rise again. `ebb lab sim synchronized-raise` passes its checks.
