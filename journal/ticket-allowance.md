# Tickets broke the latency promise on nearly full hosts

## The problem

After tuning for more parts, the simulator failed `gray-failures`: p99 was 1.102 times the control's, and 1.144 in the worst window. No extra work ran
against baseline. A quarter of the serving hosts had slowed to about 88% busy, and were still reading some 800 tickets a second. That is under 2% of a core,
but a queue's length goes with the inverse of the idle share, and 2 points out of 12 is a sixth of it.

The controller's comparison with quiet moments cannot see this well, since tickets arrive in those moments too.

## Options

Simulated `gray-failures`, three pairs.

| Option | p99 ratio | Harvest |
|---|---|---|
| No limit | 1.102, broken | 0 (0.627 with the gate ignored) |
| Tickets may take 2.5% of idle CPU; any excess sends that client away for 1 s | 1.016 to 1.021 | 0.486 to 0.495 over four seeds, with 25% of begun deep plans late |
| **3.5%; new plans are refused first; the time away grows as the host fills** | 1.018 to 1.022 | 0.490 to 0.520 over three seeds, with 13% late |

With both limits, seed 50 was inconclusive in its opening seconds, which led to a more careful first cutoff ([cutoff-windows](cutoff-windows.md)).

The limit costs about 0.13 of harvest in that scenario and under 0.01 in `steady`. Where serving hosts are the bottleneck, messages are therefore the next thing to cut.

For the same reason, a one-core host polls the network behind baseline less often as it fills. That rule rests on arithmetic only: the simulator does not charge for polls.

## On real processes it was not enough

The first real pair of `gray-failures` broke the promise: p99 was 135.5 ms against 114.2, where the simulator had 1.02 times. All of the excess was in the ten seconds in which the slowed hosts were about 90% busy
(382 ms against 334 in the worst 5 s). Their CPU, less the control's and less the extra burn, was 0.7 to 1.2% of a core: a tenth of the idle time, and three times the allowance.
The simulator charges 8 µs for a message, and the profile of a real host suggests nearer 20.

The first guess was that the idle share, an average over a second, learns of an overload too late, and that what is spent in that second stays in the queue. So a long queue now counts as little idle time at once.
That was true and did not suffice. A scenario of 22 s was written to show only this: load 0.8, and a quarter of the serving hosts at 55% speed for 9 s.

| Option | p99 ratio, whole run |
|---|---|
| Allowance from the average alone (`gray-failures`, one pair) | 1.186 |
| And from the present queue (the short scenario, two pairs) | 1.102, broken |
| **And a nearly full host dismisses every client until it has room** (`gray-failures`, three pairs) | 0.779, and in a second run 1.015. Both broke in one window. |

The `gray-failures` rows are clouded by [a fault of the rig's](a-ramp-that-froze-hosts.md), which froze the slowed hosts during their ramp. With that fixed, the last option passes. The others were not run again.

With an allowance, every client comes back each few seconds to be sent away again, and the few plans that get in bring their cancellations and hand-backs. A dismissal costs two messages a client for the whole spell.
Because the gate calls clients back, it can afford to dismiss them for any queue of ten, which a healthy host has about 1% of the time. In the simulator the whole-run ratio of `gray-failures` fell from 1.018 to 1.004, and its harvest did not move beyond noise (0.597 to 0.609).

In the simulator the short scenario overloads a host until the control itself times out. It failed by 7 timeouts against 6, with a first version of the dismissal. Where baseline is at its timeout, any cost at all can tip one more request over.
