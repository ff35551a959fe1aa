# The rig's ramp froze the hosts that it slowed

## The problem

`gray-failures` failed on real processes three times running, and never in the simulator. Twice the blame went to Ebb's tickets on nearly full hosts ([ticket-allowance](ticket-allowance.md)).
The third run, of three pairs, had a p99 of 1.015 times the control's and a window of 1.407, from 47 to 52 s.

## How the cause was found

| Observation | What it ruled out |
|---|---|
| The same slow requests took about 60 ms more with extra work in two pairs, and 50 ms less in the third. | A steady cost of Ebb's. |
| In all six runs p99 peaked at 340 to 490 ms at 45 s, halfway down a ramp of 2 s. At the ramp's foot, with the hosts at their slowest, it was about 100 ms. | The slowness itself, and any burst in the trace. |
| The slowed hosts were 65 to 70% busy in the sample that covers the first 1.4 s of the ramp. | A full queue. Calls were waiting beside an idle core. |

The lab sends a ramp as a new speed every 50 ms, on the node's standard input. A Go program reads that with a blocking call, which keeps its processor until the runtime's monitor takes it back.
In a busy process the monitor looks every 10 ms, and a one-core host has one processor. So each step could stop the host for 10 to 20 ms, in both halves of a pair.

## The fix

Nodes now read their conditions through the network poller. A scenario of 10 s with only that ramp, one pair each:

| Standard input | Control's p99 in the ramp's two seconds | Treated over control, whole run |
|---|---|---|
| Blocking | 208, 370 ms | 1.179 |
| **Polled** | 60, 58 ms | 0.982 |

No limit, seed or workload changed, and the control's p99 in `gray-failures` fell from 93 to 70 ms, so the limit is now tighter. The next run passed. [A reader who did not write the change](independent-check.md) has judged it.

That reader noted that chance was not proven: three of four frozen pairs were worse with extra work, and the fix removes an accidental test of hosts that stutter.
So that test is now deliberate. `ebb lab run bench/scenarios/stutter.yaml` freezes the slowed hosts for 15 ms, twenty times a second. It passed with three pairs, at 1.023 and a worst window of 1.048.

## Wrong guesses

- The first failure was put down to tickets, from a difference of 1% in the hosts' CPU. That cost is real, and the simulator shows it too, but the hump that it was meant to explain was in the control as well. Nobody asked why.
- Every other condition, such as a reclaim notice or a network rule, froze its node once in the same way. Real figures from before this fix include that.
