# A gate with a shard in an unsharded pool counted as capacity, and never got work

Also found as `shard-in-unsharded-pool-gets-no-work`.

**Found by** two testers, which are models.

**How it showed.** `ebb status` listed the gate's cores, requests read `no_capacity`, and `ebb explain` said that the hosts had left.

**Cause.** Dispatchers file a gate under its pool and shard, and look for an unsharded stage under the pool alone. The leader counted the gate all the same.

**Fix.** Such a gate counts for nothing in prices or cells, and `ebb status` and `ebb explain` say why. It still gets no work: either the gate or the file is wrong,
and if the file is, then ignoring the shard would send requests to hosts that lack their data.

**Test.** `TestAGateWithAShardIsNoCapacityInAnUnshardedPool` in `internal/control/policy`.

Clients were still told of its cores, which hid the loss of the pool's real gates from them, and it held a slice of each cap. Its allowance now marks it, and its relay lists it as unusable
(`TestAGateWithAShardInAnUnshardedPoolIsNoCapacityToAnybody` in `internal/control/leader`).

**Cost.** None. Nothing else was tried.
