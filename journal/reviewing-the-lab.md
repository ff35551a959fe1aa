# Reviewing the lab, and three fault tests that had been changed

Three tests were changed after [random schedules](random-fault-schedules.md) failed them. That is allowed only if the test was wrong and the new one is as strict.
Each was decided again from the promises alone. Then the lab's own code was read for ways in which a broken system could pass.

## Decay under overlapping faults

| Rule | Judgement |
|---|---|
| The first: faults that overlap are one outage | **Wrong.** Let short cuts of a client alternate with short stalls of the controllers, each falling between two messages. Nothing is lost or late, so no process can tell, and the outage lasts as long as one likes. The promise counts from the fault itself, and lets a relay hand on what is left of its own lease. |
| The second (seeds 1197 and 1617): a healed cut does not count if a relay could be reached, or if it only held answers | **Right for those seeds, and too loose.** It forgave a cut that held answers even while a second cut still held them. |
| Now: follow the newest possible lease backwards | The last moment at which an answer could arrive; before that, the last at which a relay could be asked; before that, the last at which the relay could renew. The 5 s count from there. |

Over 5,000 random sets of 2 to 4 outages, sampled every 100 ms (450,306 moments inside one), the present rule counted from earlier than the second in 7,578 and never from later. It counted from later than the first in 14,107.
The simulator had the matching flaw: what one cut held passed through the next. The rig did not.

## A killed front end

A reply that is being held dies with its front end, where the control had already sent it. By the letter that breaks the promise of no failures, and no design that holds replies avoids it.

| Option | Result |
|---|---|
| Send the requests again, in the simulator (as it was) | It hid the loss, and passed what the rig fails. It also hid the breach of latency below. |
| Have the gate forgive requests in hand at a kill | That loosens a gate for every run. Rejected. |
| **Resend nothing, keep the gate, and account for the excess** | The run fails. The checker counts, in each arm, the unanswered requests whose client was killed before their deadline. A random schedule is set apart, and not passed, only if that is its sole breach and the other failures are no more than the control's. |

Such a schedule loses about two requests more than its control. On the rig, with four kills of 70% of 33 clients (`--hosts 10 --work timed`, one pair, a busy machine), 208 failed against 177.
Of those 45 and 33 were in hand. The other 163 and 144 include all that was sent while the processes started again, which takes a different time in each run, so the rig cannot account for its excess as the simulator can.

The first try at this was weaker than the resend in one way: while clients are dead the control has no p99, so latency went unjudged, and seed 1296 was inconclusive. The surviving clients are now judged alone as well.

**That found a breach of latency** (1107, 1249). Each run opened in a spell of queueing, with a p99 of 50 to 90 ms, and the first cutoffs followed it. Then 30% of the load died, and p99 fell to about 35 ms.
The first guess was that the cutoff followed the fall too slowly, but it took half a second, and plain steps of load to 0.7 or 0.5 held. The harm was done before the fall: replies held in the spell broke the 5 s window that spanned both,
with 1.7% and 2.3% over the limit. The first estimates now count for 70%, rising to all in 5 s. Both seeds then held, and `controller-loss` had the same harvest (0.549, 3 simulated pairs) and recovered in 5.4 s, against 4.9.
A fall just after a spell that has lasted a minute is still exposed in this way.

## What could have passed

| Gap | Now |
|---|---|
| Two controllers of three down, as after two kills of the leader, was no outage | Decay is judged from the nodes that events really reached. |
| A controller outage, or a cut of any one host or client, excused every late record | Only a sick ledger, or the record's own client having no relay, does. |
| Clients that never ended took their unacknowledged records with them, uncounted | The run is an error. No test provokes this. |
| A crash of the leader, when there was none, was listed as if it had happened | A note. |
| A pair that a crash cut short was dropped by `ebb lab check` without a word, and only the first pair's variants were shown | Notes. |
| Two pairs of one seed were pooled | Refused. |
| One entry in a worker's log was witness enough for an enhanced reply, whatever its cost, pool or number of parts | `paid_share`, and a note. It was 1.02 in each of four earlier burn runs, so their harvest was not overstated. |

The oracle, the trace and the latency gate's counting were found to match their definitions.

## Left as it is

- No failures compares counts, pooled over pairs. Where the control fails thousands of requests, a few that Ebb caused could hide in the difference.
- Work under way when its worker is killed is not logged. How much that leaves out of `wasted_share` was not measured.
- No gate checks that a `budget` is obeyed. Only a scenario's own checks do.
- A cut between the controllers and the relays is taken to remove the relays too, which is stricter than the promise.
- A step of the clock changes nothing on a client or a gate, since they read no wall clock. `TestDecisionsReadNoClock` guards that for the deciding packages, and the scenario does not.
