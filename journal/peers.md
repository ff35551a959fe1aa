# Making the peers strong

## The problem

The first comparison gave Ebb 1.35 to 1.5 times the best peers, and was unfair. They could not use `deep_heavy` or run light parts on replicas, chose by one noisy hint, and had nothing on the servers.
Their shares and timeouts were searched on `steady` alone. The fixed timeout that suited the peak gave a worst window of 1.43 off it, and `failsafe-go`'s best short trial went on to fail three whole pairs at 1.138.

## What they have now

[The manual](../docs/harvest.md#peers) describes each. Three choices lean their way:

- The clients of a process share thresholds, chances and baseline's p99, which one real client could not learn alone. They are told the fleet's size and its starting load.
- No number in a setting depends on the load or on the unit of value, so one setting can suit every scenario.
- Hints are pooled with the weight that is right for the lab's default noise.

They cannot take a core back from a running call, see which reserved host is idle, or admit a plan as a whole. Those are Ebb.
The gateway stands only before the replicas. Before reserved hosts it would add a round trip to each stage without knowing their baseline; that was reasoned, not measured.

## The machines

Every figure here is real burn on shared AMD EPYC VMs. A standard rig spanned seven: 6 cores for the clients, five of 6 cores with five hosts each, and 2 or 3 cores for the gateway or the control plane.
Eight to twelve rigs ran at once. No delay was added. The lab's probe took 1.6 to 2.0 ms in controls with gates, and 2.9 to 4.3 ms in those without, probably because it waits there for the call on the core.
The control's p99 in `steady` was about 75 ms, against about 50 on one machine, so every design may wait longer here. Do not set these figures beside loopback ones.

## The search

62 trials, in `bench/search.jsonl`. Each is one pair of all four scenarios, cut to 22 s with their events compressed. They ran in four rounds of one change at a time, each round starting from what the last had shown.
`go run -C bench . search --name NAME --round-trip 2ms --out DIR` makes such steps on one machine; it did not make these.

| Change to `host-priority` (H) or `priority-gateway` (G) | Mean harvest, latency ignored | Kept |
|---|---|---|
| G: wait 0.85 to 1.0 of p99 | 0.386 to 0.437 | 0.88: worst windows were 1.11 to 1.41 at 1.0, and a wait at p99 leaves no room for a calm one |
| G: wait 0.88 to 0.78 | 0.412 to 0.374 | |
| G: replicas offered 0.9, then 1.2 or 0.7 | 0.386, 0.310, 0.366 | 0.85 |
| H: time set aside for a hop, 2.5 to 5 ms | 0.365 to 0.401 | 5.5 ms; G 4 ms |
| H: deep parts of 4 to 14 ms (`steady` left out) | 0.323 to 0.355 | 14 ms |
| G: heavy parts of 12 to 6 ms | 0.412 to 0.429 | 6 ms |
| H: serving hosts offered 0.3 to 0.15 | 0.430 to 0.421 | 0.15: the p50 ratio of untouched requests fell from 1.11 to 1.04 |
| Aging, the lean to value, the gateway's depth | Within the noise, which is about 0.02 | 6 ms, 15 ms, 3 |

The four library peers each tried that setting and one with more offered, and the ablations four each. `bench/peers/tuned.go` has the result:

| Entry | Replicas, shards, serving | Wait | Heavy part, deep part, age, lean, hop (ms) |
|---|---|---|---|
| `priority-gateway` | 0.85, 0.4, 0.15 | 0.88 | 6, 14, 6, 15, 4, at depth 3 |
| `host-priority`, `concurrency-limits`, `aegis-bbr`, `quality-factor` | 0.85, 0.4, 0.15 | 0.88 | 6, 14, 6, 15, 5.5 |
| `failsafe-go` | 1.1, 0.6, 0.22 | 0.88 | The same |
| `no-controller` | 1, 0.6, 0.5 | 0.88 | |
| `fixed-coverage` | 1.8, 1.5, 1.5 | | |

## At those settings

Three pairs of each whole scenario, each pair on a rig of its own, at c433353. The peers share their controls. A cell is harvest **with the latency gate ignored**, the verdict (`?` is inconclusive), and the whole run's p99 ratio.

| Entry | `steady` | `deep-rich` | `mass-reclaim` | `bottleneck-shift` | Mean | Mean, a failure counting 0 |
|---|---|---|---|---|---|---|
| `concurrency-limits` | 0.567 ? 1.17 | 0.432 ? 0.99 | 0.419 ? 1.18 | 0.394 ? 1.13 | 0.453 | 0.453 |
| `priority-gateway` | 0.574 ? 1.20 | 0.406 ? 2.20 | 0.447 fail 1.24 | 0.371 ? 1.21 | 0.450 | 0.338 |
| `host-priority` | 0.544 ? 1.25 | 0.419 ? 1.09 | 0.436 fail 1.12 | 0.395 fail 1.12 | 0.449 | 0.241 |
| `aegis-bbr` | 0.549 ? 1.18 | 0.421 ? 0.99 | 0.426 ? 1.15 | 0.377 fail 1.11 | 0.443 | 0.349 |
| `failsafe-go` | 0.509 fail 5.95 | 0.419 ? 1.06 | 0.405 fail 1.26 | 0.408 ? 1.22 | 0.435 | 0.207 |
| `quality-factor` | 0.539 ? 1.20 | 0.335 ? 0.95 | 0.365 fail 1.12 | 0.258 ? 1.05 | 0.374 | 0.283 |
| No extra work in either half | ? 1.29 | ? 0.93 | not run | not run | | |

**No peer passed, and these machines cannot say whether one would.** Up to 38% of windows were void, which makes a run inconclusive, so the last column mostly shows who was lucky.
`failsafe-go` timed out 161 requests in `steady`, for which the lab gives 0; its cell is the mean of its pairs.

The ablations ran on the dispatcher at 9449c75, on the same rigs, as did that early build of Ebb against controls of its own:

| Entry | `steady` | `deep-rich` |
|---|---|---|
| `no-controller` | 0.542 fail 1.28 | 0.381 fail 1.09 |
| `fixed-coverage` | 0.199 fail 1.21 | 0.139 pass 1.03 |
| Ebb | 0.316 ? 0.85 | 0.174 ? 1.12 |

Half of the windows in Ebb's runs were void. Its pairs of `steady` gave 0.24 and 0.20 where the control plane had 2 cores, and 0.51 where it had 3. In both scenarios, over half of its heavy attempts were refused or late, against a sixth of `no-controller`'s.

## Against the finished dispatcher

At 08067bd, on six such rigs, with 8 cores each for the clients and for the control plane or the gateway. All four entries ran each pair on the same machines, and Ebb shared its controls with the ablation.
They were part of a network that [stalled every 2 s](at-scale.md#a-stall-every-2-s), though that was not looked for on these machines. The cells are as above, from three pairs.

| Entry | `steady` | `deep-rich` | `mass-reclaim` | `bottleneck-shift` | Mean | Mean, a failure counting 0 |
|---|---|---|---|---|---|---|
| Ebb | 0.508 fail 1.23 | 0.422 ? 1.12 | 0.342 ? 1.23 | 0.431 ? 1.72 | 0.426 | 0.299 |
| `no-controller` | 0.577 fail 1.14 | 0.452 ? 1.01 | 0.504 ? 1.10 | 0.427 ? 1.06 | 0.490 | 0.346 |
| `priority-gateway` | 0.583 fail 1.12 | 0.409 ? 1.11 | 0.450 ? 1.15 | 0.389 ? 1.20 | 0.458 | 0.312 |
| `concurrency-limits` | 0.556 fail 1.13 | 0.423 ? 1.09 | 0.432 fail 1.13 | 0.385 ? 1.21 | 0.449 | 0.202 |

`concurrency-limits` failed 5 requests in `mass-reclaim`; its cell is the mean of its pairs. Every other failure is on latency, and no entry passed anything.

**Ebb has 0.93 times the best peer's harvest and 0.87 times the ablation's, or 0.96 and 0.86 with failures counting 0. The aims were 2 and 1.25.**

| Pairs | Ebb | `no-controller` |
|---|---|---|
| `steady` | 0.611, 0.283, 0.630 | 0.573, 0.572, 0.584 |
| `deep-rich` | 0.493, 0.494, 0.280 | 0.482, 0.448, 0.428 |
| `mass-reclaim` | 0.372, 0.288, 0.367 | 0.505, 0.504, 0.504 |
| `bottleneck-shift` | 0.482, 0.430, 0.382 | 0.454, 0.410, 0.416 |

In six pairs Ebb is 2 to 10% ahead of the ablation. In the other six its attempts fell during the run, to as little as 7% of requests where the ablation kept 31 to 44%. That is how its limiter cuts for harm, and no other entry has one.
The cuts bought no better latency: requests that attempted nothing were 1.05 to 1.19 times the control's under Ebb, 0.95 to 1.02 under the ablation, and 1.11 to 1.19 under the peers.
Only Ebb records outcomes, and its front ends used 1.4 to 1.8 times the control's CPU, against 1.2 to 1.4 for the ablation. Whether that is the harm that it found was not tested, and is the next thing to try.

## What is weak, and wrong guesses

- The settings were chosen where latency could hardly be judged. On a quiet machine a peer may need a shorter wait, less deep work or a shorter hop: search again there before giving a ratio with the gate applied.
- The ablations' settings were searched on the ticket protocol, and `fixed-coverage` has no figures for `mass-reclaim` or `bottleneck-shift`.
- Two trials of the first round broke purity, because a late timer let in a part past the deadline. A peer now reads the clock before it serves.
- The guess was that a central queue would be well ahead. It gains 0.01 to 0.03 on `host-priority` where replicas matter, and loses 0.01 to 0.02 where deep work does. Limiters in clients add nothing to a queue on each host.
- An earlier guess was that Ebb's central loop earns harvest. On tickets it earned 5% over a fixed threshold on hints. What it earns is needing no setting.

## After the false cuts were fixed

The cuts above were probably [a fault of the test at front ends](quiet-periods.md#a-machine-that-stalls-looked-like-harm). This is 2145e9a on one such rig, in a network of 34: one pair, with Ebb, the control, the gateway and the ablation in that order. All share the control.

| Entry | `steady` | `deep-rich` | `mass-reclaim` | `bottleneck-shift` | Mean | Mean, a failure counting 0 |
|---|---|---|---|---|---|---|
| Ebb | 0.628 fail 1.42 | 0.512 fail 1.03 | 0.516 ? 1.26 | 0.394 fail 1.22 | 0.513 | 0.129 |
| `no-controller` | 0.537 fail 1.18 | 0.426 fail 1.02 | 0.452 ? 1.30 | 0.410 ? 1.01 | 0.456 | 0.216 |
| `priority-gateway` | 0.580 fail 1.18 | 0.391 fail 1.10 | 0.425 ? 1.12 | 0.368 fail 1.15 | 0.441 | 0.106 |

Ebb's p99 was the worst of the three in `steady` and `bottleneck-shift`. The controls' own p99 went from 74 to 49 ms between two scenarios of different load, and halves ran minutes apart, so one pair cannot say whether that is Ebb or the machines.
The network and the machines also differ from the run above, so the gain is not shown to come from the fix. The comparison on one quiet machine, with `--round-trip 2ms`, has yet to be run.

## Stores and model servers, on a quiet machine

A peer now has a fixed cap on a store (`store`), and an adaptive limit under it (`slow_read`). It charges a batch's fixed cost, and allows for the other calls in a batch (`fill`).
Seven trials with timed hosts, four times slowed, gave 0.51 to 0.58 on model servers. They chose a `fill` of 0.75, and two batches in flight from the gateway.

These trials are single short pairs on a 32-core AMD EPYC VM at df15854, with no added distance: `go run -C bench . compare SCENARIO --pairs 1 --only NAME --set JSON --control-from DIR`.
Each scenario has one control. Peers have `hop_ms` 2 and `age_ms` 50 unless the row says otherwise. Harvest ignores latency. Ebb is still in its slow start in runs this short, so its harvest cannot be compared.

| Scenario | Entry and setting | Harvest | Verdict | p99 ratio, whole and worst |
|---|---|---|---|---|
| `tuning-store.yaml` | Ebb | 0.168 | fail | 1.28, 1.65 |
| | `host-priority`, no extra work | 0 | fail | 1.07, 1.21 |
| | Gateway: store 0.2, slow read 0.1 | 0.336 | fail | 1.12, 1.23 |
| | **0.2, 0.07** | 0.319 | ? | 1.05, 1.08 |
| | 0.12, 0.1 | 0.313 | ? | 1.06, 1.11 |
| | 0.3, 0.085 | 0.371 | fail | 2.66, 3.13 |
| | 0.06, not adaptive | 0.295 | ? | 1.08, 1.11 |
| `tuning-models.yaml` | Ebb | 0.189 | fail | 1.12, 1.24 |
| | `host-priority` | 0.554 | ? | 1.05, 1.09 |
| | Gateway | 0.591 | ? | 1.06, 1.10 |
| | Age 6 | 0.606 | ? | 1.05, 1.11 |
| | Shards 0.2 | 0.601 | pass | 1.05, 1.08 |
| `deep-rich --duration 11` | Ebb | 0.169 | pass | 1.03, 1.04 |
| | **`host-priority`: hop 5.5, age 6** | 0.363 | pass | 1.07, 1.08 |
| | Age 6 | 0.422 | fail | 1.12, 1.13 |
| | Neither | 0.404 | ? | 1.09, 1.12 |
| | Shards 0.2 | 0.386 | ? | 1.09, 1.11 |
| | Gateway | 0.407 | ? | 1.10, 1.14 |
| | `failsafe-go`, with its larger offers | 0.427 | fail | 1.18, 1.21 |
| | `concurrency-limits` | 0.415 | ? | 1.12, 1.12 |
| | `aegis-bbr` | 0.434 | ? | 1.10, 1.13 |
| | `quality-factor` | 0.417 | ? | 1.09, 1.13 |

The settings keep their old hop and age, since only those passed `deep-rich`. `failsafe-go` now has the others' offers: its own gained nothing, and broke latency.
A hop of 3 to 4 ms with a shorter wait has not been tried, and may do better. No whole scenario has been compared at these settings.

The peers are strong here. The gateway's 0.60 on model servers, with no reclaim, is above Ebb's 0.53 on `real-models`, and its 0.32 on the store is near Ebb's 0.37.
