# A call that Ebb itself refused did not fail the plan

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** A plan ignored the refusal of `ebbgrpc.Client`, or of a stream on a stage, and was served: 10 of 10 for each.

**Cause:** Each refusal returned its error, and told nobody else.

**Fix:** Every refusal goes through `extra.Refuse`, which fails the plan or the job of the call's context. That replaces the way round through `Split` that `ebbhttp` had.

**Test:** `TestACallThatEbbRefusesFailsThePlan`, and `TestExtraWorkThroughADispatcher`, "a handler cannot pass off a call that failed".

**Elsewhere:** `StreamClient`; `Stage`, `Chain` and `Split` in a gate's handler; a `Stage` made from the request's context, which a model found by reading; and one kept from another request, which would have used that request's shard.
