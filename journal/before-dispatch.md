# The ticket design, measured before the dispatcher

Commit da309a7, tagged `before-dispatch`, is the last with tickets. Later work is measured against it.

## The real runs

`ebb lab run SCENARIO [--round-trip 2ms] --pairs 1 --no-more-pairs --out DIR`, burn, on a 32-core AMD EPYC VM with nothing else in it. These are all the runs that were started, but for 16 s of `steady` that was only profiled.
One pair cannot settle the latency gate, so harvest is given with that gate ignored. No request failed.

| Run | Harvest | Latency | p99 ratio, whole and worst window | p50 ratio, all and of those that attempted nothing | Round trip in the control | Front ends' CPU | Control plane | Messages for a heavy and a deep reply |
|---|---|---|---|---|---|---|---|---|
| `steady` | 0.446 | inconclusive: 7% void | 1.053, 1.150 | 1.13, 1.037 | 0.33 ms | 2.16 | 1.24 cores | 29, 123 |
| `deep-rich` | 0.432 | broken | 1.020, 1.167 | 1.25, 1.014 | 0.25 ms | 3.01 | 1.11 | 29, 121 |
| `steady`, 2 ms | 0.517 | broken | 1.071, 1.164 | 1.30, 1.053 | 2.46 ms | 2.32 | 1.40 | 19, 130 |
| `deep-rich`, 2 ms | 0.203 | within chance | 1.057, 1.123 | 1.39, 1.054 | 2.43 ms | 2.66 | 1.45 | 24, 105 |
| The same, `--seed 1013` | 0.204 | within chance | 1.069, 1.143 | 1.46, 1.056 | 2.41 ms | 2.82 | 1.37 | 23, 113 |

**The first row is not the design's harvest on a quiet machine.** The hypervisor took 92 s of CPU from its treated half, and replicas did 2.7 cores of work where they do 3.8 in the third row, as Ebb's cut for stolen time would have it.
The VM waited under 6 s in all in each other run. e6f8121 had 0.61 to 0.63 there. That run was not repeated.

## The simulator beside them

`ebb lab sim` with the same options, at the same commit, before and after its costs were replaced by measured ones.

| Run | Real harvest | Guessed costs | Measured costs | Real p99 ratio | Guessed | Measured |
|---|---|---|---|---|---|---|
| `steady` | 0.446 | 0.592 | 0.594 | 1.053 | 1.014 | 1.028 |
| `deep-rich` | 0.432 | 0.315 | 0.385 | 1.020 | 1.017 | 1.033 |
| `steady`, 2 ms | 0.517 | 0.527 | 0.506 | 1.071 | 1.012 | 1.051 |
| `deep-rich`, 2 ms | 0.203 | 0.198 | 0.199 | 1.057 | 1.010 | 1.040 |

The aim was 0.05 in harvest. Three rows meet it, one of them narrowly, and the first misses by 0.15: the simulator has no hypervisor.

| Cost | Guess | Measured | How |
|---|---|---|---|
| A message at a front end | 30 µs | 26 µs | In `deep-rich`, clients used 0.976 cores more than in the control, for 37,280 more frames a second. At 2 ms it was 29 to 35 µs. |
| The rest of a request there | 200 µs | 240 µs | The control's 0.485 cores, less its frames. |
| A message at a host | 8 µs | 16 µs | The mean of a write (23 µs) and a read (10 µs), from a front end's profile. Hosts were not profiled. |
| The same at 2 ms | 8 µs | 32 µs | Hosts' added CPU, less the extra work that they logged, was 41 µs a frame on loopback and 57 µs at 2 ms. |

The guess that hosts' messages were nearly free mattered most: it hid four fifths of the rise in p99 at a distance. The simulator still shows less than the rig there.
A request also waits longer for its front end's core than the model's one queue says: 85 to 125 µs more than in the control, against 40 to 60.

On loopback, simulated `deep-rich` is steep in the front end's cost: 0.48 at none, 0.47 at 20 µs and 0.34 at 30 µs (three pairs). More bookings are refused as it rises. Why was not found, since tickets were about to go.

## Against the dispatcher

`ebb lab run steady --round-trip 2ms`, real burn, one pair at a time in turn, this commit first:

| | Harvest of each pair | Latency | p99 ratio | Median ratio | Front ends' CPU | Frames for a deep reply |
|---|---|---|---|---|---|---|
| `before-dispatch` | 0.282, 0.453, 0.522 | inconclusive | 1.078 | 1.21 | 2.23 | 127 |
| 08067bd | 0.617, 0.646, 0.629 | holds | 0.985 | 1.13 | 1.47 | 8 |

The hypervisor took 30 s from the first pair of `before-dispatch`. A second run of its `steady` with no distance, with nothing stolen, gave 0.622, where the simulator has 0.594.
With the dispatcher, real and simulated harvest are 0.678 and 0.658 in `steady`, 0.631 and 0.624 at 2 ms, 0.580 (one pair) and 0.534 in `deep-rich`, and 0.504 and 0.479 at 2 ms.

## The time of a stop

With 3 servers and 50 gates under TLS, the worst of 10 stops started its last extra work 36 ms after the command was launched, and was confirmed after 307 ms
(`go test ./cmd/ebb -run '^$' -bench Stop -benchtime 10x`, 32-core AMD EPYC VM, loopback, before the release e6f8121 and so with no dispatcher).
