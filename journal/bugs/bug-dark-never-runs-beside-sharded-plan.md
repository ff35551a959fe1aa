# A dark plan never ran beside a live plan with a sharded stage

**Found by** a tester, which is a model.

**How it showed.** 15% of requests were held out from the live plan, and none of them ran the dark one.

**Cause.** A request that is held out from such a plan first asks whether it could have been booked. The dark plan was started only for requests that ask nothing.

**Fix.** The decision keeps the dark plan, and turns to it when the dispatcher has answered. The token is unchanged: the request is still in the live plan's control arm.

**Test.** `TestARequestHeldOutFromABookedPlanGoesOnToTheDarkOne` in `internal/client/choose`.

**Cost.** There the dark plan starts one round trip to the dispatcher later. Nothing else was tried.
