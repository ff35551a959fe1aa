# A plan's failed read through an `AutoPipeliner` was served

**Found by:** The author of the other Redis fixes, a model, by reading go-redis.

**How it showed:** A plan that ignored a `WRONGTYPE` from `rdb.AutoPipeline()` was served, in a test.

**Cause:** go-redis sends such batches with `context.Background()`, so the hook took them for baseline's.

**Fix:** For a batch with that context, the hook looks at the context that each command was made with, and fails its plan. That field has no method, so it is read by reflection.

**What remains:** The failed plan's command is still sent in baseline's batch.

**Tests:** `TestAPlanCannotJoinBaselinesAutomaticPipelines`.
