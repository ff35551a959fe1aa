# What the fixes of 0.5 cost

## In the simulator

`ebb lab sim all --pairs 1 --no-more-pairs --out DIR` at fbf0ebdf. Every promise holds. The figures of 0.4 are of three pairs, so a small difference may be chance.

| Scenario | Harvest of 0.4 | Harvest | Target | Worst window's p99 |
|---|---|---|---|---|
| `bottleneck-shift` | 0.477 | 0.461 | 0.50 | 1.015 |
| `controller-loss` | 0.590 | 0.576 | 0.45 | 1.053 |
| `deep-rich` | 0.537 | 0.533 | 0.55 | 1.032 |
| `dispatcher-faults` | 0.595 | 0.584 | 0.55 | 1.066 |
| `gray-failures` | 0.624 | 0.606 | 0.50 | 1.031 |
| `ledger-faults` | 0.656 | 0.660 | 0.60 | 1.032 |
| `mass-reclaim` | 0.531 | 0.535 | 0.55 | 1.037 |
| `mass-stall` | 0.551 | 0.543 | 0.55 | 1.030 |
| `moving-tail` | 0.528 | 0.532 | 0.35 | 1.021 |
| `off-peak` | 0.621 | 0.595 | 0.60 | 1.019 |
| `steady` | 0.627 | 0.623 | 0.65 | 1.037 |
| `synchronized-raise` | 0.585 | 0.567 | 0.50 | 1.029 |
| `thin-traffic` | 0.769 | 0.736 | 0.55 | 1.019 |
| `tight-cap` | 0.770 | 0.748 | 0.60 | 1.027 |
| `value-drift` | 0.632 | 0.610 | 0.35 | 1.040 |

With one pair on each side, `thin-traffic` went from 0.792 to 0.736, `lopsided-replicas` from 0.600 to 0.565, `real-models` from 0.599 to 0.575 and `wide-store` from 0.477 to 0.471.
`hidden-store` breaks latency, as it did. `big-hosts`, `ordinary-day`, `zone-loss` and `full-size-day` were not run.

## On real processes

`ebb lab run steady --pairs 1 --no-more-pairs --out DIR`, with 8d8512fb and d747ed6d in turn, on a 32-core AMD EPYC VM whose host was busy. No request failed, and no record was lost.

| Run | Version | Latency | Worst window's p99 | Harvest, latency ignored | Seconds that CPUs waited for the host |
|---|---|---|---|---|---|
| Warm-up | 0.4 | Inconclusive | 1.12 | 0.376 | 34 |
| Warm-up | 0.5 | Holds | 1.02 | 0.652 | 6 |
| 1 | 0.4 | Broken | 1.19 | 0.665 | 2 |
| 1 | 0.5 | Broken | **3.92** | 0.652 | 1 |
| 2 | 0.4 | Inconclusive | 1.10 | 0.589 | 27 |
| 2 | 0.5 | Broken | 1.26 | 0.485 | 88 |
| 3 | 0.4 | Broken | 1.15 | 0.238 | 90 |
| 3 | 0.5 | Inconclusive | 1.13 | 0.573 | 115 |

These are too noisy to show a cost. The window of 3.92, in which 9% of baseline replies were over the limit, came with almost no stolen time, and has not been traced.
