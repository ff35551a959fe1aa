# What the ticket design harvested

These are the figures of the first release, before [the dispatcher](dispatcher.md).

## Real processes

`ebb lab run SCENARIO --out DIR --no-more-pairs`: real burn, 25 hosts, 83 clients, 1,500 requests/s at peak. Each scenario ran once at commit 924ab1a, on shared VMs whose hosts were often busy.
Bold figures miss their target. The last column is the CPU time that the hypervisor took from the whole VM.

| Scenario | Verdict, pairs | Harvest | Target | p99 ratio, whole and worst window | Median ratio | Wasted CPU | Shed, recovery, decay | Stolen seconds, treated and control |
|---|---|---|---|---|---|---|---|---|
| `steady` | pass, 3 | **0.538** | 0.65 | 1.040, 1.097 | 1.15 | 8% | | 24, 5 |
| `off-peak` | pass, 6 | **0.573** | 0.60 | 1.012, 1.059 | 1.39 | 10% | | 21, 7 |
| `mass-reclaim` | pass, 3 | **0.453** | 0.55 | 1.064, 1.064 | 1.12 | 10% | 71 ms, 4.6 s | 42, 9 |
| `mass-stall` | pass, 3 | 0.560 | 0.55 | 1.004, 1.060 | 1.17 | 10% | 66 ms, 2.1 s | 1, 1 |
| `bottleneck-shift` | pass, 5 | **0.463** | 0.50 | 1.008, 1.056 | 1.36 | 8% | | 17, 2 |
| `synchronized-raise` | pass, 3 | 0.599 | 0.50 | 1.012, 1.059 | 1.22 | 10% | decay 4.24 s | 3, 1 |
| `controller-loss` | pass, 3 | 0.525 | 0.45 | 1.021, 1.097 | 1.21 | 10% | 67 ms, **8.2 s**, decay 4.17 s | 8, 1 |
| `ledger-faults` | **fail**, 3 | **0**, or 0.618 with the gate ignored | 0.60 | 1.034, **1.172** | 1.34 | 10% | | 81, 1 |
| `gray-failures` | pass, 3 | 0.626 | 0.50 | 0.968, 1.062 | 1.32 | 9% | | 4, 13 |
| `value-drift` | pass, 3 | 0.625 | 0.35 | 0.926, 1.061 | 1.24 | 9% | | 17, 47 |
| `tight-cap` | inconclusive, 3 | 0.775 | 0.60 | 1.248, 1.248 | 1.27 | 3% | decay 4.25 s | 98, 73 |
| `tight-cap`, again | pass, 3 | 0.795 | 0.60 | 1.021, 1.074 | 1.34 | 3% | decay 4.21 s | 1, 1 |

No request failed beyond the control's, and no record was lost. Every `fail` and `inconclusive` is for latency alone.

- **`ledger-faults` broke the latency promise.** Its first half with extra work ran on a fresh VM and lost 80 s to the hypervisor, which [the cut](../docs/policy.md#the-governor) did not prevent. [The journal](stolen-time.md) has the evidence.
- **Stolen time costs harvest**, since Ebb cuts back for it. `steady` harvests 0.63 on a quiet host (three pairs of `--duration 40`).
- `tight-cap` alone ran twice. The machine was unfit the first time: its controls lost time too, and 20% of windows were void.
- Runs with over three pairs were inconclusive at three, and had pairs added (`--add`) until they settled.
- `steady` also misses its check on coverage swing, and `mass-reclaim` and `bottleneck-shift` each miss one on harvest.
- Earlier commits have failed other scenarios, some with nothing stolen and no proved cause. [The journal](one-bad-window.md) has those runs.

### Variants

Three pairs each at ffa266c, on other shared VMs, alternately with an older build. The older build's harvest is with the latency gate ignored.

| Variant | Verdict | Harvest | Target | p99 ratio, whole and worst window | Median ratio | Wasted CPU | Older build |
|---|---|---|---|---|---|---|---|
| `steady --routing least-loaded` | pass | **0.569** | 0.65 | 1.022, 1.072 | 1.23 | 13% | ea5f534: 0.562, fail |
| `steady --hosts 6 --host-cores 4` | pass | **0.478** | 0.65 | 1.002, 1.042 | 1.22 | 6% | ea5f534: 0.501, fail |
| `mass-stall --hosts 6 --host-cores 4` | pass | **0.377** | 0.55 | 1.000, 1.067 | 1.19 | 8% | ea5f534: 0.389, fail |
| `mass-reclaim --no-detection` | pass | **0.532** | 0.55 | 1.031, 1.086 | 1.24 | 12% | c356533: 0.535, fail |
| `mass-stall --no-detection` | pass | 0.550 | 0.55 | 1.014, 1.043 | 1.26 | 11% | c356533: 0.546, pass |

A VM's first run with extra work tends to lose the most time, so the order leans these verdicts towards the newer build.
`first-working` is ea5f534. It lost more time to the hypervisor in the four-core rows: 15 s against 2, and 116 s against 52.
The failure of c356533 was one window at 3.24, with 1 s stolen and no known cause. With detection off, `mass-stall` goes on sending tickets to the frozen pool, and so misses that check.

## Simulated

`ebb lab sim SCENARIO --out DIR`, 25 hosts, three pairs, at 70b039e (the last row at 1768d4b). Every verdict is `pass`. Bold figures miss the scenario's target.

| Scenario | Harvest | Target | p99 ratio, whole and worst window | Median ratio | Wasted CPU |
|---|---|---|---|---|---|
| `steady` | **0.605** | 0.65 | 1.015, 1.028 | 1.20 | 6% |
| `off-peak` | **0.570** | 0.60 | 1.014, 1.031 | 1.39 | 9% |
| `mass-reclaim` | **0.514** | 0.55 | 1.016, 1.039 | 1.18 | 9% |
| `mass-stall` | **0.521** | 0.55 | 1.012, 1.040 | 1.18 | 8% |
| `bottleneck-shift` | **0.442** | 0.50 | 1.011, 1.030 | 1.37 | 7% |
| `synchronized-raise` | 0.590 | 0.50 | 1.011, 1.033 | 1.21 | 8% |
| `controller-loss` | 0.555 | 0.45 | 1.013, 1.035 | 1.23 | 8% |
| `ledger-faults` | 0.616 | 0.60 | 1.019, 1.039 | 1.35 | 8% |
| `gray-failures` | 0.605 | 0.50 | 1.004, 1.048 | 1.44 | 9% |
| `value-drift` | 0.608 | 0.35 | 1.014, 1.033 | 1.34 | 9% |
| `tight-cap` | 0.779 | 0.60 | 1.004, 1.014 | 1.31 | 3% |
| `steady --hosts 6 --host-cores 4` | **0.490** | 0.65 | 1.002, 1.010 | 1.18 | 5% |

The misses have one main cause. A deep plan must finish on its request's one feature shard, between baseline's busy periods and before the cutoff.
At peak that leaves about a quarter of the shards' spare CPU usable, and the oracle counts all of it. [The journal](what-limits-harvest.md) has the analysis.

## Scenarios that were not tuned on

Five scenarios in `bench/scenarios` were written after the constants were chosen. In the simulator, the last of them exposed a fault in pricing, which was fixed.
`ebb lab run FILE --no-more-pairs`: real burn, three pairs, on shared VMs, alternately with `first-working`. Harvest is with the latency gate ignored. No peer was run on them.

| Scenario | 9066062 | p99 ratio, whole and worst window | Median ratio | ea5f534 |
|---|---|---|---|---|
| `held-cheap-heavy` | 0.590, pass | 1.010, 1.064 | 1.21 | 0.597, fail |
| `held-hasty-segment` | 0.620, pass | 1.000, 1.041 | 1.36 | 0.598, pass |
| `held-waves` | 0.569, pass | 1.000, 1.051 | 1.29 | 0.569, pass |
| `held-wide-sizes` | 0.687, pass | 0.996, 1.029 | 1.46 | 0.674, pass |
| `held-light-features` | 0.668, pass | 1.015, 1.055 | 1.25 | 0.665, inconclusive |

## Harvest against the wait

Simulated `steady`, three pairs: `ebb lab sim steady --config FILE`, with the endpoint in `bench/lanternfeed.yaml` set as shown.

| Endpoint | Harvest | Median ratio | p99 ratio | Wasted CPU |
|---|---|---|---|---|
| `max_added_wait: 2ms` | 0.34 | 1.04 | 1.01 | 44% |
| `max_added_wait: 5ms` | 0.44 | 1.08 | 1.01 | 35% |
| `max_added_wait: 10ms` | 0.53 | 1.14 | 1.01 | 25% |
| `max_added_wait: 20ms` | 0.57 | 1.20 | 1.01 | 15% |
| The default | 0.60 | 1.20 | 1.02 | 6% |
| `cutoff: 60ms, allow_slower_p99: true` | 0.64 | 1.23 | 1.06, and 1.12 in one window | 5% |
| `cutoff: 80ms`, likewise | 0.67 | 1.25 | 1.37 | 3% |
| `cutoff: 98ms`, likewise | 0.67 | 1.26 | 1.62 | 2% |

The last three break the latency promise, so the lab scores them zero. Waiting longer than the default buys little.
