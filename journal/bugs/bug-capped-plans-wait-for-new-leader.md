# Capped plans stop for 6 s when the lost relay is also the leader (open)

**Found by:** The tester of [the last check](../last-check-of-0.5.md), which is a model.

**How it shows:** A server that was both a relay and the leading controller was killed. Capped plans stopped for 6.0 to 6.2 s in two runs of two, where the guarantees say 2 s. Losing another relay cost 0.4 to 0.9 s. Only harvest is lost.

**Cause:** Probably that [no slice grows for 5.5 s under a new leader](../cap-slices-across-failover.md). That was not confirmed. The earlier checker skipped this rule for the leader.

**Tried:** Nothing. It was found last, and has no test.
