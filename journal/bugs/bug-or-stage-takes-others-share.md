# A stage with `or:` took another service's share while its own pool was idle

**Found by:** A tester, which is a model, at 9b1c04e7.

**How it showed:** A service was guaranteed 50% of 8 replica cores and got 26 to 36%. Another had a stage on 4 idle reserved cores or those replicas. The reserved pool got no call at all.

**Cause:** The market split such a stage evenly where the two prices were equal, and sold the sum of both pools. If the replicas were the larger, their price settled just under the other.
But dispatchers send all of a stage to the cheaper pool, and never from replicas to reserved hosts.

**Fix:** Where either pool is shared, the market counts as dispatchers act. Cheaper replicas get all of the stage, so it can sell reserved hosts only by making them the cheaper. A shared pool that is the cheaper also gets all, since a dispatcher does not stop at a service's part.

**Considered:** Clients could draw the pool at random, in the market's proportions. That needs new SDKs, and would keep half of the calls off idle reserved hosts.

**A wrong first try:** The same rule where both pools are free counted all of the stage against the replicas, though it starts on its first pool. By reading, that would have doubled the advice for replicas that nobody needs. Free pools are split as before.

**Test:** `TestAStageWithTwoPoolsTakesNoMoreThanItsPartOfASharedOne`. Without the fix, a pool is sent 1.34 to 1.71 times the service's room there.

**Cost:** Where the reserved pool is shared, a service's stage gets its part of the larger pool, and not of both.

## Still open: pools that are not shared

A smaller reserved pool can still be left idle, which costs only harvest. `TestAStageWithTwoPoolsOfItsOwnUsesTheSmallerReservedOne` is expected to fail.

**Tried, and undone:** The same rule for all pools. In eight simulated scenarios of three pairs each it moved harvest by −0.004 to +0.012, and every promise held.
But it changes what a cut of one pool does. `TestHarmAtGatesCutsOnePoolAtOnceAndItComesBackInSteps` kept 0.20 of its work where it asks for 0.35, and `TestTheGovernorAndTheLimiterTogetherCutOnlyForHarm` kept 0.71 of its attempts under harm where 0.6 are allowed. Why was not found.
