# The commit that later versions are measured against

The tag `first-working` is on `ea5f534`. It is the first commit that was measured whole on the standard rig, and it already has the first round of tuning:
the rig could hold only one set of three-pair runs before the work had to move on.

## Figures

`ebb lab run SCENARIO --out DIR`: real burn, 25 hosts, a 32-core AMD EPYC VM. No request failed and no record was lost.

| Scenario | Verdict | Harvest | From heavy, deep, both | p99 ratio, whole and worst window | Median ratio |
|---|---|---|---|---|---|
| `steady` | pass | 0.643 | 0.440, 0.175, 0.027 | 1.005, 1.044 | 1.19 |
| `mass-reclaim` | pass | 0.541 | 0.329, 0.193, 0.020 | 1.011, 1.082 | 1.16 |
| `mass-stall` | pass | 0.548 | 0.342, 0.186, 0.020 | 1.024, 1.062 | 1.18 |
| `bottleneck-shift`, three pairs | inconclusive | 0.449 | 0.156, 0.283, 0.010 | 0.994, 1.063 | 1.35 |
| `bottleneck-shift`, with a fourth | pass | 0.450 | | 0.992, 1.030 | 1.35 |

With three pairs, 45 of the hot shard's 3,925 baseline replies in one window were over the limit, where 39 hold. The lab's rule is then to add a pair. It was run apart, with the next seed,
renumbered, and checked with the others. Judged alone, which the gates are not meant to be, that fourth pair fails: 32 of the hot shard's 1,478 baseline
replies were over the limit in another window. The margin on a hot shard is thin, and it is also where a run on many machines had timeouts ([at-scale](at-scale.md)).

| Also | Result |
|---|---|
| `steady --null` | Inconclusive with three pairs (1.11% over in one window), and a pass with a fourth, added in the same way: 1.004, and 1.087 in the worst window. |
| `steady --bare`, one pair | The control's p50 and p99 are 20.2 and 56.7 ms, against 19.0 and 56.5 with no Ebb. |
| `go run -C bench . compare mass-reclaim --only replace-and-retry --pairs 1`, against a copied control | The usual design fails: p99 is 2.57 times the control's overall, and 3.07 in the second after the silent reclaim. `bench/peers` has a test of its stampede in calls. |

Two tests were unreliable at that commit, and are fixed in the next few: one had a data race of its own, and one showed that `ebb ledger export` did not wait for a node that was starting.

## Before the tuning

`c869439` is the last commit with no tuning, and `cff975e` has most of it. They were run alternately on another 32-core VM, three pairs each. That VM was short of CPU,
every verdict was inconclusive, and the figures show little.

| Harvest, and the p99 ratio | `c869439` | `cff975e` |
|---|---|---|
| `steady` | 0.400, 1.03 | 0.482, 1.14 |
| `mass-stall` | 0.397, 1.46 | 0.383, 0.97 |
| `mass-reclaim` | 0.390, 1.14 | 0.495, 1.05 |

On the quiet rig, short single pairs of `steady` gave 0.52 to 0.53 before any tuning.

## What went wrong in measuring

Three earlier runs on this rig were void, a `--null` among them, because the VM woke idle cores late; see [rig-lag](rig-lag.md). Two of them were single pairs of `controller-loss` and `ledger-faults`.
In those, no request failed, decay took 4.14 s, and all 275,560 records were read back once from each node. Their latency says nothing, though one window of `ledger-faults` was at 1.67 and has not been explained.

## Timed against a later build

Three single pairs of `steady` were run alternately at ea5f534 and at 0d7625a, whose rig ran at [raised priority](rig-lag.md#raised-priority-and-why-it-went). The comparison below does not.

| Commit | Harvest, with the latency gate ignored | Latency |
|---|---|---|
| ea5f534 | 0.612, 0.624, 0.615 | Broken while the VM waited for its host, inconclusive, holds |
| 0d7625a | 0.628, 0.634, 0.630 | Holds, holds, inconclusive |

## Every scenario on quieter machines

These are all the completed runs at c356533. Rows marked † ran on shared VMs, a pair at a time, alternately with an older build. `gray-failures` was inconclusive at three pairs.

| Scenario | Verdict, pairs | Harvest | Target | p99 ratio, whole and worst window | Median ratio | Wasted CPU | Shed, recovery, decay |
|---|---|---|---|---|---|---|---|
| `steady` † | pass, 3 | **0.625** | 0.65 | 1.015, 1.046 | 1.21 | 8% | |
| `off-peak` | pass, 3 | 0.617 | 0.60 | 0.986, 1.032 | 1.42 | 10% | |
| `mass-reclaim` † | **fail**, 3 | **0**, or 0.533 with the gate ignored | 0.55 | 1.018, **1.120** | 1.17 | 11% | 69 ms, 3.5 s |
| `mass-reclaim` | pass, 3 | **0.549** | 0.55 | 1.014, 1.062 | 1.18 | 11% | 69 ms, 3.7 s |
| `mass-stall` † | pass, 3 | **0.544** | 0.55 | 1.007, 1.064 | 1.18 | 10% | 71 ms, 2.2 s |
| `bottleneck-shift` | pass, 3 | **0.495** | 0.50 | 0.985, 1.011 | 1.39 | 7% | |
| `synchronized-raise` | pass, 3 | 0.628 | 0.50 | 0.978, 1.013 | 1.19 | 9% | decay 4.24 s |
| `controller-loss` | pass, 3 | 0.588 | 0.45 | 1.005, 1.047 | 1.24 | 9% | 69 ms, 4.9 s, 4.29 s |
| `ledger-faults` | pass, 3 | 0.665 | 0.60 | 0.986, 1.009 | 1.35 | 9% | |
| `gray-failures` | pass, 4 | 0.637 | 0.50 | 0.992, 1.022 | 1.38 | 8% | |
| `value-drift` | pass, 3 | 0.617 | 0.35 | 0.992, 1.046 | 1.32 | 9% | |
| `tight-cap` | pass, 3 | 0.795 | 0.60 | 1.014, 1.064 | 1.34 | 3% | decay 4.23 s |
| `mass-reclaim --no-detection` † | pass, 3 | **0.532** | 0.55 | 1.018, 1.053 | 1.24 | 12% | recovery 2.3 s |
| `mass-stall --no-detection` † | pass, 3 | **0.548** | 0.55 | 1.015, 1.044 | 1.27 | 11% | recovery 0.9 s |
| `steady --hosts 6 --host-cores 4` † | pass, 4 | **0.479** | 0.65 | 1.012, 1.062 | 1.24 | 5% | |
| `mass-stall --hosts 6 --host-cores 4` † | pass, 4 | **0.382** | 0.55 | 0.995, 1.036 | 1.18 | 7% | 61 ms, 2.5 s |

The older build for the first three † rows was `first-working` (ea5f534). Harvest by pair, with the latency gate ignored:

| Scenario | ea5f534 | Its latency, by pair | c356533 |
|---|---|---|---|
| `steady` | 0.575, 0.610, 0.615 | Inconclusive, inconclusive, holds | 0.623, 0.637, 0.614 |
| `mass-reclaim` | 0.501, 0.527, 0.523 | Broken, inconclusive, holds | 0.529, 0.535, 0.535 |
| `mass-stall` | 0.534, 0.533, 0.539 | Holds, broken, holds | 0.538, 0.545, 0.547 |

The VM was waiting for its host during the first pairs of ea5f534.
