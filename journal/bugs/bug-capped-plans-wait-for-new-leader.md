# Capped plans stop for 6 s when the lost relay is also the leader (open)

**Found by:** The tester of [the last check](../last-check-of-0.5.md), which is a model.

**How it shows:** A server that was both a relay and the leading controller was killed. Capped plans stopped for 6.0 to 6.2 s in two runs of two, where the guarantees say 2 s. Losing another relay cost 0.4 to 0.9 s. Only harvest is lost.

**Cause:** [No slice grows for 5.5 s under a new leader](../cap-slices-across-failover.md), and a standby's 3% of a tight cap is less than one draw. On virtual time, with a cap of 20 draws a second and an election of 0.5 s, the gap is 6.14 s. With 100 draws it is 1 s, at 3% of the cap.

**Why the successor must wait:** It cannot tell that server's death from its being cut off. A leader that is cut off goes on renewing its own relay, the brief quarter too, until its lease ends. In `TestACapHoldsWhileARelayIsCutOffWithItsLeader` that relay holds over nine tenths of the cap for 4.3 s, and its draws count for a second more. Whatever the successor granted in that time could pass the cap.

**Fix:** None. These were reasoned about, and not built:

| Option | Why not |
|---|---|
| End the brief quarter soon after the leader's last quorum round, and let a successor hand it out | The successor knows only that this round began before its election. The election, the quarter's 450 ms, a plan's time and the second in which draws count then pass 2 s unless the election takes under half a second. It also needs a stored promise that every earlier leader kept a quarter brief, which 0.4, gates' slices, slices of under two draws and a successor's own extensions do not. |
| Keep a whole draw for each standby | [Rejected before](../one-mechanism-for-caps.md#a-relays-death): with many relays, most of the cap would be idle all the time. |

Relays that run apart from the controllers avoid it.

**Test:** `TestCappedPlansResumeWithin2SecondsOfLosingARelayThatAlsoLed` is expected to fail.
