# What was left in the dispatcher: transients, and low load

## The problem

`mass-reclaim` at 2 ms stood at its floor of 0.52, and `off-peak` missed its target. [The first tuning](dispatcher.md) had found a flat optimum, but only in steady cases at or near peak load.
Harvest second by second showed replicas idle for over a second after each return. Off peak, they were 70% used while a third of heavy plans were refused.

## The roofline

| Resource, in `steady` on real processes | Where its time goes |
|---|---|
| A replica's core (`perf record`) | 83% counts as work. 4.5% is idle, about 5% goes to interrupts and the hypervisor, 3% to the kernel and 4% to Go and Ebb. Go's monitor thread wakes it 370 times a second. |
| A shard's core | Baseline takes about 68%, where the oracle counts 60%. Extra work takes 15%, and 16% is idle. |

So a replica has a few percent left to give. For the shard, we modelled one core that is handed every candidate with no other stage to fail, and always runs the best. In a window of 28 ms it finished work worth 0.47 of the oracle's with 27% of requests attempted, and 0.52 with 53%.
The simulator, with no replicas and every stage, gets 0.35. Much of that gap cannot be had: attempting 53% takes nearly all the serving hosts' spare time for the first stage alone.

## Each change by itself

Simulated, with a round trip of 1 ms, on `bench/scenarios/tuning-*.yaml` and four pairs. Estimates were switched off and hints pooled at a fixed weight, which takes a case's noise from about 0.005 to 0.003.
`bench/patches/dispatcher-off-peak.patch` has the switches, on the commit "Use replicas that return as fast as clients renew".

| Change | 45% load | 70%, deep worth most | Peak | No replicas | Kept |
|---|---|---|---|---|---|
| None | 0.623 | 0.509 | 0.637 | 0.312 | |
| Each answer leaves by itself | 0.621 | 0.509 | 0.639 | 0.313 | No: see [front ends](dispatcher-speed.md#front-ends) |
| Rescue with no margin, not 1.5 ms | 0.643 | 0.503 | 0.636 | 0.312 | No, but it led to the margin below |
| Replicas are asked for 1.5 times their capacity, not 1.15 | 0.597 | 0.509 | 0.644 | 0.315 | No |
| ... for 0.95 times | 0.626 | 0.503 | 0.618 | 0.310 | No |
| Gates are quiet 0.5% of the time, not 2.5% | 0.619 | 0.513 | 0.638 | 0.317 | No: it would weaken the test for harm |
| The cutoff leaves a third as much room for an unseen fall | 0.621 | 0.510 | 0.641 | 0.319 | No: the promise needs it |
| None, with other seeds | 0.613 | 0.505 | 0.637 | 0.304 | |
| **The rescue's margin grows with the first pool's load** | 0.634 | 0.508 | 0.637 | 0.304 | Yes |
| That, and no rescue of a copy that is running | 0.636 | 0.508 | 0.637 | 0.304 | No |
| That margin, and plans under 11% are dropped, not 8% | 0.641 | 0.506 | 0.639 | 0.306 | Yes |
| That margin, and second choices are made 1.5 ms sooner | 0.642 | 0.509 | 0.638 | 0.304 | Yes |

A dozen other constants were moved, and none gained over 0.001 in the mean. On nine scenarios that were not tuned on (`held-*` and four `unseen-*`, at 2 ms), the three kept changes took the mean from 0.595 to 0.599. The best gained 0.020, and the worst lost 0.003.
Where deep is worth most, all of this entry's changes together may lose a little: with six pairs at 2 ms, `deep-rich` went from 0.480 to 0.473 and `bottleneck-shift` from 0.450 to 0.445, while `steady` went from 0.620 to 0.630.

**Returning replicas are no longer ramped in.** The ramp predates the dispatcher, which refuses what they cannot take. With eight pairs at 2 ms, `mass-reclaim` went from 0.523 to 0.533 and `mass-stall` from 0.525 to 0.537. Recovery went from 3.5 s to 2.1 and 1.2 s.

## What failed

- **Keeping room for valuable plans**, by refusing cheap ones sooner as replicas fill. It is the textbook rule for a system that refuses work, and all seven settings lost, by 0.007 to 0.029 in the mean.
- **Blaming the estimator.** Single pairs of `value-drift` run from 0.54 to 0.67, and four lucky ones made gathered answers look like a loss of 0.05. But with right hints, even trusting the best fixed weight gains only 0.002 over the estimator, in the mean of four scenarios. Making it slower to believe in a change gained nothing, and lost 0.014 under drift.
