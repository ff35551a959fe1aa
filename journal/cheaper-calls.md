# Cheaper extra calls

**Problem.** The aims were relays at half their CPU, front ends at 1.4 times the control's, and 15% waste. A relay now takes about a quarter less. The rest is not met.
Real figures here come from four cores of a machine with a load average of 50 to 100.

## Where it goes

These are the dispatcher's events in one simulated second of `steady`, which has 745 orders.

| In | | Out | | Timers | |
|---|---|---|---|---|---|
| Orders and parts | 2,170 | Jobs | 3,800 | Orders with no part left | 820 |
| Answers | 2,735 | Replies | 1,390 | Feeding a host | 540 |
| A gate's state | 2,350 | Cancellations | 1,090 | Others | 200 |
| Stuck jobs | 1,000 | Others | 700 | | |
| Others | 670 | | | | |

A real relay spent 33% of its time in Go's scheduler, 17% writing, 14% deciding, 12% in protobuf and 9% reading. On a gate, growing each job's new stack was 15% of Ebb's own cost. A front end had no large part, as before.

## What each change gains

| Change | Before | After |
|---|---|---|
| A relay runs on one thread while that is ample, and forgets finished orders together. CPU for a call at 3,000/s on two cores (`bench/dispatcher`, alternated) | 132, 140, 114 µs | 95, 103, 90 µs |
| The same at 1,000/s | 240, 223, 256 µs | 185, 164, 192 µs |
| A job goes to the best of 16 ready hosts. Time in `pick`, in 36 s of one simulated cell of 400 hosts | 8.1 s | 6.6 s |
| A pool remembers when its next host can be ready. The same time | 6.6 s | 3.0 s |
| A large pool's supply is summed once a millisecond. Time in that | 3.3 s | 0.3 to 0.4 s |
| A gate reuses its jobs' goroutines. Eight hosts' time in growing stacks, baseline's included | 0.34, 0.47, 0.44 s | 0.17, 0.27, 0.25 s |

The first row's two changes were not measured apart. The old build took 103 µs on one core and 149 on two, so the thread is most of it. The calls' p99 was too noisy to compare: 8 to 12 ms before, and 9 to 15 after.

All together, in `ebb lab run steady --hosts 12 --work timed --duration 42 --profile`, alternated:

| | Before | After |
|---|---|---|
| The dispatching relay's CPU for each attempt that ran | 1,159, 1,267, 1,210 µs | 892, 945, 913 µs |
| Serving hosts' CPU | 22.3, 24.8, 22.4 s | 21.1, 25.6, 18.7 s: no clear gain |
| Harvest | 0.515, 0.483, 0.489 | 0.473, 0.544, 0.468: no gain |

In simulated formed cells of 100 hosts, nine runs of three scenarios had a mean harvest of 0.660 before and 0.655 after. That is within their noise, but choosing among 16 hosts may cost a little.

## What failed, or was left

| Idea | Result |
|---|---|
| Half or a quarter of the gates' budget for frames about their state | 17% or 53% fewer of them, and `steady` fell from 0.649 to 0.629 or 0.638. |
| A gate gives a stuck job back if it has hardly begun, which needs no cancellation | Half the cancellations, but 8% more jobs, and 0.625. The first copy often wins. |
| Larger parts on replicas: 0.45 of the time left, in place of 0.22 | 13% fewer jobs, but 0.005 less in `steady` and 0.02 less in `deep-rich`, and a higher median. |
| Larger parts on reserved hosts | 18% fewer jobs, and 0.635. |
| One event loop for a cell's sockets | Not built. Go's own poller would still wake for each of them, unless they were taken out of it, with their write deadlines and backlogs. One thread gets the same saving while a relay is under a core. |
| Reusing goroutines in the client | Not built. It is about 3% of a front end, and plans would lose their callers' profiling labels. |

What binds is that each frame buys harvest. About a third of a dispatcher's frames exist because baseline keeps taking one-core hosts, and every way of sending fewer lost harvest.
A relay that needs more than about 0.7 of a core runs on all its threads, and gains little from this work.
