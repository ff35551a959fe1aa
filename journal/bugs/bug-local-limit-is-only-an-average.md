# A limit on a local pool holds only on average over front ends

**Found by:** A tester, which is a model, at 63306ff8.

**How it showed:** With one busy front end and five nearly idle ones, `ebb limit 20%` left local stages 62 to 71% of the busy one's core, where 15% was allowed. Harm to baseline was not measured.

**Cause:** The leader sets one price for the sum of all front ends' spare cores, and no process applies the share to its own.

**Fix:** None, and none was built. The leader sees only sums, so each process must apply the share, as gates do. That needs a new field in the terms, and a budget in the SDK.
Having a process report no more spare time than its requests could use would need neither, but would put a price on a pool that is nearly idle.

**Test:** `TestALimitOnALocalPoolHoldsInTheBusiestFrontEnd` is expected to fail.
