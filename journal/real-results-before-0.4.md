# Results on real processes before 0.4

The manual listed these until 0.4. Ratios are to a run with no extra work.

`ebb lab run ARGS --no-more-pairs --out DIR`: real burn, three pairs, 25 hosts, 83 clients and 1,500 requests/s at peak, on a 32-core AMD EPYC VM.
No request failed and no record was lost in any. Each was measured during the development of the version in its row.

| ARGS | Version | Latency | Harvest | p99 ratio, whole and worst window | Median ratio | Wasted CPU | Front ends' CPU |
|---|---|---|---|---|---|---|---|
| `steady` | 0.3 | inconclusive | 0.556 | 0.962, 1.082 | 1.07 | 19% | 1.58 |
| `mass-stall` | 0.3 | holds | 0.596 | 0.976, 1.072 | 1.11 | 24% | 1.84 |
| `steady` | 0.2 | holds | 0.633 | 0.978, 1.039 | 1.10 | 21% | 1.66 |
| `deep-rich` | 0.2 | holds | 0.538 | 0.938, 1.016 | 1.23 | 25% | 1.67 |
| `off-peak` | 0.2 | holds | 0.610 | 0.972, 1.018 | 1.26 | 27% | 1.96 |
| `gray-failures` | 0.2 | holds | 0.615 | 0.931, 0.993 | 1.39 | 25% | 2.04 |
| `controller-loss` | 0.2 | inconclusive | 0.342 | 1.039, 1.208 | 1.10 | 22% | 1.51 |
| `ledger-faults` | 0.2 | inconclusive | 0.562 | 1.014, 1.167 | 1.25 | 27% | 1.97 |
| `thin-traffic` | 0.2 | inconclusive | 0.761 | 0.982, 1.032 | 2.46 | 7% | 1.64 |
| `tight-cap` | 0.2 | holds | 0.701 | 1.014, 1.065 | 1.24 | 6% | 1.73 |
| `moving-tail` | 0.2 | inconclusive | 0.533 | 1.019, 1.125 | 1.03 | 15% | 1.47 |
| `steady --round-trip 2ms` | 0.2 | holds | 0.631 | 0.985, 1.021 | 1.13 | 24% | 1.47 |
| `deep-rich --round-trip 2ms` | 0.2 | holds | 0.504 | 0.985, 1.013 | 1.26 | 29% | 1.70 |
| `bottleneck-shift --round-trip 2ms` | 0.2 | holds | 0.441 | 0.975, 1.067 | 1.24 | 25% | 1.59 |
| `mass-reclaim --round-trip 2ms` | 0.2 | holds | 0.523 | 0.998, 1.071 | 1.12 | 28% | 1.56 |
| `steady --hosts 6 --host-cores 4` | 0.2 | holds | 0.541 | 0.996, 1.046 | 1.22 | 10% | 1.55 |
| `dispatcher-faults --pairs 5` | 0.2 | **broken**, and put down to the machine | 0.636 | 0.982, 1.156 | 1.13 | 21% | 1.73 |

- `dispatcher-faults` had 1.70% of baseline replies over the limit in the second after a killed relay returned. It met all four [conditions for noise](../docs/lab.md#on-a-noisy-machine): its interleaved p99 ratio is 0.974 [0.964, 0.978].
- The VM's host was short of CPU in the inconclusive runs, and in `steady` of 0.2, which [gave 0.685 on a quiet one](every-scenario-once.md#three-pairs-each).
- `mass-stall`, `off-peak`, `gray-failures`, `thin-traffic`, `tight-cap`, `moving-tail` and `dispatcher-faults` reach their `harvest_min`. `steady` and `deep-rich` of 0.2 miss their limit of 20% on waste, which is mostly the losing copies of [steps that were moved](../docs/dispatch.md), on serving hosts.
- Beyond baseline's, a front end handles about 6 frames for a heavy reply, in two or three parts, and 8 or 9 for a deep one.
- **Latency is not shown for the inconclusive rows, or on this rig for the scenarios that are missing.** [Short runs of each](every-scenario-once.md) kept every other promise. Any run on a VM whose host is short of CPU may break a window.

## Early in 0.4

Harvest ignores latency.

| ARGS | Pairs | Latency | Harvest | Simulated | Target |
|---|---|---|---|---|---|
| `wide-store` | 3 | holds | 0.368 | 0.456 | 0.45 |
| `real-models --duration 70` | 3 | **broken** | 0.531 | 0.609 | 0.55 |
| `bench/scenarios/bottleneck-fan-out.yaml` | 1 | inconclusive | 0.455 | 0.449 | 0.50 |
| `zone-loss --hosts 19 --shards 1` | 1 | inconclusive | 0.426 | 0.398 | 0.60 |

