# A stop was confirmed while local stages of a cut-off relay still ran

**Found by:** A tester, which is a model.

**How it showed:** With a cutoff of 3 s, a relay was cut off from the controller. `ebb stop --wait` was confirmed at the end of its lease, and stages went on for about 1 s more and were served.

**Cause:** The dispatcher shortened an order's cutoff to its own lease, and never told the client, whose lease came from another relay. Gates were safe, since their jobs carry the dispatcher's time. Reads of a store and draws on a cap had the same gap.

**Fix:** The frame that lets a plan start says by how much it was cut short, and the client ends it then by its own timer. The dispatcher also sends a verdict at that time, for clients of 0.4. In the tester's script no stage ran after any of four stops.

**Rejected, by reading:** The verdict alone, which a relay that is cut off from its client too cannot send. Refusing such orders, which would refuse plans at random where the cutoff is near a lease's length.

**Tests:** `TestAPlanWithNoGateIsToldToEndWithItsDispatchersLease` in `internal/dispatch`, and `TestAPlanEndsWithItsDispatchersLeaseThoughItHearsNoMore` in `internal/client`.

**Cost:** One new field, `ToClient.cut_short_ns`, which older versions ignore. A plan whose cutoff is longer than what is left of its dispatcher's lease can now end as `late`, as a gate's job can.

**Later:** The earlier end [did not reach Python or Java](bug-remote-plan-outlasts-dispatchers-lease.md).
