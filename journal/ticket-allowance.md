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
