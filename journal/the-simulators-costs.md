# What a call costs in the simulator

## The problem

On six hosts of four cores the simulator gave a harvest of 0.47, and real processes 0.42. Designs for wide hosts were being chosen on the simulator.
It charged every call 160 µs and 5 to 8% of its time, whatever the host, and another machine had measured 330 to 540 µs for a job. So the first guess was that calls were too cheap.

## The measurement

Two real pairs of each of three scenarios, at c82a6e35, on a 32-core AMD EPYC VM that ran nothing else. Its hypervisor took 0.1 to 1.2 s from each half, in all.

```sh
ebb lab run steady --duration 56 --seed 12 --pairs 1 --no-more-pairs --out real   # and seed 15
ebb lab run many-cores --duration 56 --seed 13 ...                                # and 16
ebb lab run wide-store --duration 68 --seed 14 ...                                # and 17
go run -C bench ./simcosts real sim
```

| | Real | Simulated, as in 0.5 |
|---|---|---|
| A baseline call's CPU beyond its work: one core, 3.2 ms; 1.6 ms | 400; 255 µs | 354; 269 |
| The same on four cores | 263; 177 | 352; 269 |
| The same in a store, 0.24 ms | 113 | 198 |
| What a job adds on a replica: one core; four | 385; 308 | 575; 446 |
| On a serving host: one core; four | 105; 800 | 358; 346 |
| From a deep request's arrival to its first job, p10 / p50 / p90 | 0.60 / 0.98 / 2.7 ms | 0.42 / 0.50 / 1.4 |
| From a heavy job's start plus its CPU to the client, one core | 0.44 / 0.63 / 1.4 | 0.69 / 0.82 / 0.94 |
| The same on four cores | 0.35 / 0.76 / **2.8** | 0.62 / 0.71 / 0.85 |
| Cores that the four-core replica's process used | **3.0** | 3.5 |
| An untouched request, less its control, on four cores | **-2.5 / 0.2 / 3.0 ms** | -0.4 / 0.0 / 0.6 |

The guess was wrong. On this machine calls are *cheaper* than the simulator had them, and it was 0.015 too low on `steady`.
What it lacked was time in which a call has a core and does not run. On four cores that fits the kernel putting a woken thread beside a busy one until its next tick, which [was traced before](threads-on-many-cores.md).
On a nearly idle four-core replica, a plan's four parts came back 3 to 6 ms after they should have.

## Options

Harvest on the same seeds. Each row adds to the one above, but the third, which was taken out again.

| | `steady` | `many-cores` | `wide-store` |
|---|---|---|---|
| **Real** | **0.658, 0.640** | **0.420, 0.419** | **0.524, 0.493** |
| The costs of 0.5 | 0.634, 0.635 | 0.471, 0.473 | 0.493, 0.530 |
| Calls of 80 µs; 110 µs in a dispatcher; on wide hosts 8% of baseline's calls and 20% of jobs wait up to a tick | 0.663, 0.665 | 0.424, 0.418 | 0.568, 0.572 |
| A front end's CPU for requests and attempts holds up other messages | 0.665, 0.658 | 0.426, 0.434 | 0.531, 0.575 |
| A one-core host loses about 1 ms in each 60 ms of computing | 0.655, 0.667 | 0.414, 0.428 | 0.549, 0.558 |
| In each 33 ms | 0.649, 0.654 | 0.418, 0.426 | 0.529, 0.529 |
| **Those delays drawn by the call**, so that both halves meet the same | **0.644, 0.648** | **0.419, 0.410** | **0.519, 0.522** |

The old costs were right on `wide-store` by two errors: reads cost too much, and none was stray. A store's window shrinks by a fifth for each slow read, so it is steep in the second.

Holding up the front end made untouched requests 0.5 to 0.7 ms slower at the median. Real ones are up to 1.1 ms *faster* than their controls, so it would have failed designs for a harm that they do not do.

The chances of a wait and the rate of strays are fitted, not measured. The first guess for the former also gave the replica's 3.0 cores, the 2.8 ms and the spread of untouched requests. The strays were fitted to `wide-store`'s harvest alone.

## What is still off

- The control's median on four cores is 10.9 ms against 9.7, so the ratio of medians is 1.10 against 1.16. Judge that on real processes.
- The control's p99 on `steady` is 58 ms against 54.
- The waits on wide hosts are this kernel's and this gate's. A gate that parts its threads better needs them measured again.
- The simulator still charges nothing for the decision code's own time.

`--costs 0.5` keeps the old numbers, and the simulator's tests still use them, since their limits were set with them.

The fit was not checked on new seeds, on whole runs of those scenarios, or on the code after that day's changes to the dispatcher. Its figures are those of the runs that it was fitted to.

## Its speed

The aim was a pair of `big-hosts` in five minutes, and that is not shown. One treated half of `big-zone`, a third of it, took 265 s of CPU at c82a6e35, on a busy machine:

| | Share |
|---|---|
| Gates going through their queues, and summing them | 49% |
| Dispatchers scoring the plans that they might cull | 10% |
| The simulator's own queue of events | 3% |

Once gates looked only at the front of their queues, those two shares were 22% and 13%. The rest of the profile is flat, as all of `steady`'s is, so nothing in the simulator itself was changed.

Zones run side by side and meet every virtual millisecond, so a pair takes about as long as its slowest zone's treated half if it has four free cores. At a load average of 200 it got under one core, and was stopped after 17 minutes, with 55% of the treated half done.

```sh
time ebb lab sim big-hosts --pairs 1 --no-more-pairs --out /tmp/big
```

## Since gates move threads

Wide hosts now keep no core free, in the simulator too. Its waits for the kernel's tick were not fitted again, so it understates them: `many-cores` gets 0.48, where one short real run got 0.59.
With 2% of baseline's calls and 8% of jobs waiting, and 150 µs for each job, it gets 0.56, and with no waits 0.62. Neither matches the real replica and shard together.
