# CPU that a plan forwarded to a pool that it does not list had no price

**Found by** a model, reading the code.

**How it showed.** In a test, prices asked one core for nearly four cores of forwarded work. On a real system the gate refuses the excess, and each refusal wastes the plan's earlier stages.

**Cause.** A plan was charged only for its stages.

**Fix.** The terms list the CPU that a plan forwards to each pool, as gates measured it, and clients and the leader charge for it. A pool with no cores is left out, since the plan may seldom need it.

**Not chosen.** Adding a stage, which the dispatcher would book and the plan would never call.

**Test.** `TestForwardedCPUIsPriced` in `internal/control/policy`.

**Cost.** A plan that forwards to reserved hosts is no longer a second choice. An older SDK ignores the charge.

**Shards.** A sharded pool has a price for each shard, and only the handler knows which it will call. The request's own shard may have no gate there, which would close the plan.
So forwarded work pays the pool's mean price, which is raised until the pool as a whole has room (`TestCPUForwardedToShardsIsPriced`). The mean alone stayed at zero, since the requests named no shard of that pool.
A handler that favors one shard can still ask more of it than it has, and is refused there.
