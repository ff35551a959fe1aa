# Scores on the fleet scenarios

Later work is measured against these. Each is one simulated pair with the scenario's own seed: `ebb lab sim NAME --pairs 1 --no-more-pairs --out DIR`.
Harvest is given with the promises ignored, as the sum of `plans[].harvest`.

## The decision code of 0.3

This is the lab of [the first fleet simulator](simulating-real-fleets.md) on the product code of 54a4774.

| Scenario | Target | Harvest | Verdict | Notes |
|---|---|---|---|---|
| `ordinary-day` | 0.65 | 0.081 | pass | Coverage swings by 2.6, and 83% of bytes leave their zone. |
| `zone-loss` | 0.60 | 0.626 | inconclusive | 91% of bytes leave their zone. Harvest is 0.50 while the zone is down. |
| `lopsided-replicas` | 0.60 | 0.476 | pass | |
| `wide-store` | 0.45 | 0.223 | latency broken | The worst window is 1.17. |
| `hidden-store` | 0.55 | 0.236 | latency and no failures broken | 13,673 failures, and 24 broken windows. |
| `real-models` | 0.55 | 0.374 | pass | |
| `big-hosts` | 0.85 | 0.802 | pass | |
| `no-hints` | 0.60 | 0.505 | pass | |
| `full-size-day` | 0.60 | 0.039 | pass | Three of its four checks are missed. |

Version 0.3 cannot run all that they describe. It has no stores, so a declared store was run as a hidden one. It cannot fan out through gates, so in `big-hosts` a plan's whole feature
stage went to the request's own shard, which flatters it. It takes no features. `full-size-day` was run before a host's cost for a byte was lowered from 0.9 to 0.3 ns.

## Are the scenarios sound?

No control has a failure or a timeout, but for the requests inside the front ends of a lost zone: 31 in `zone-loss` and 519 in `full-size-day`.
The `--null` run passes for the other eight, and for `full-size-day` at 150 hosts. That shows little, since a simulated null run's halves are identical.

## With the governor, zones and stores

The code of 8c63996.

| Scenario | Target | 0.3 | Harvest | Verdict | Notes |
|---|---|---|---|---|---|
| `ordinary-day` | 0.65 | 0.081 | 0.613 | inconclusive | Both checks are met. One second has 1.01% over the limit. |
| `zone-loss` | 0.60 | 0.626 | 0.596 | inconclusive | No bytes leave their zone before the loss. Harvest is only 0.42 while the zone is down. |
| `lopsided-replicas` | 0.60 | 0.476 | 0.455 | pass | |
| `wide-store` | 0.45 | 0.223 | 0.383 | inconclusive | Three pairs pass, at 0.401. |
| `hidden-store` | 0.55 | 0.236 | 0.616 | latency broken | Both checks are met: no failures, and 8 broken windows. |
| `real-models` | 0.55 | 0.374 | 0.377 | pass | |
| `no-hints` | 0.60 | 0.505 | 0.506 | pass | Ebb takes no features yet. |
| `full-size-day`, at fa0b9ab | 0.60 | 0.039 | 0.516 | latency broken | At worst 648 of 54,928 requests are over the limit from 74 to 79 s, in zone b. Deep coverage is 0.064, under its 0.08. |
| `full-size-day --hosts 300` | 0.60 | not run | 0.593 | latency broken | Zone c has 1.3% over the limit from 95 to 100 s, at a load of 1.24 after zone b's loss. |

`big-hosts` was stopped halfway, and is not scored. It costs several times what it did, since each part of a plan now calls every shard.

## With prices by zone, and loans

[The entry on lending](lending-replicas.md) says what each change gains.

| Scenario | Code | Target | Harvest | Verdict | Notes |
|---|---|---|---|---|---|
| `lopsided-replicas` | e01c2ea | 0.60 | 0.629 | pass | |
| `zone-loss` | e01c2ea | 0.60 | 0.647 | inconclusive | All three checks are met. The killed zone's last window has 1.25% over the limit. |
| `ordinary-day` | 9d88470 | 0.65 | 0.636 | pass | Both checks are met. |
| `big-hosts` | 05cc639, with fewer searches for hopeless orders | 0.85 | 0.711 | pass | Under 0.1% of bytes leave their zone. |
| `full-size-day` | 05cc639 | 0.60 | 0.564 | latency broken | The killed zone's last window has 1.18% over the limit. Deep coverage is met, at 0.096. |
| `full-size-day --hosts 300` | e01c2ea | 0.60 | 0.445 | inconclusive | The governor holds all of zone c back from 29 to 82 s. |

The two runs of 05cc639 are from before the cutoff followed rising load.

## With batching, features and turns at stores

The code of b4d4ea7.

| Scenario | Target | Harvest | Latency | Notes |
|---|---|---|---|---|
| `ordinary-day` | 0.65 | 0.631 | holds | |
| `zone-loss` | 0.60 | 0.644 | inconclusive | The killed zone's last window has 1.25% over the limit. |
| `lopsided-replicas` | 0.60 | 0.629 | holds | |
| `wide-store` | 0.45 | 0.470 | holds | Real processes gave 0.368. |
| `hidden-store` | 0.55 | 0.627 | broken | No request fails. |
| `real-models` | 0.55 | 0.626 | holds | Real processes gave 0.531, and broke a window. |
| `no-hints` | 0.60 | 0.635 | holds | |

## With room for a sudden fall

The code of 9a7a0df. [The shorter cutoff](a-window-that-spans-a-fall.md) costs up to 0.03 at peak load. Figures in brackets are the same runs at c1910e6, before it.

| Scenario | Pairs | Target | Harvest | Latency | Notes |
|---|---|---|---|---|---|
| `ordinary-day` | 1 | 0.65 | 0.628 | holds | That is 0.96 of the 0.652 that it has with its events deleted. Both checks are met. |
| `zone-loss` | 3 | 0.60 | 0.626 | [broken](latency-of-a-zone-that-dies.md#the-standard-procedure) | No bytes leave their zone before the loss. |
| `lopsided-replicas` | 1 | 0.60 | 0.600 (0.621) | holds | It just misses the target. |
| `wide-store` | 3 | 0.45 | 0.467 | holds | |
| `hidden-store` | 1 | 0.55 | 0.621 (0.623) | broken | No request fails. 14 (13) windows are broken, where its check allows 10. |
| `real-models` | 3 | 0.55 | 0.591 (0.619) | holds | |
| `no-hints` | 1 | 0.60 | 0.607 | holds | |
| `full-size-day --hosts 300` | 3 | 0.60 | 0.533 (0.605) | broken, as `zone-loss` is | In one pair [a zone is held back](wrong-convictions.md#on-nearly-full-hosts). |

`go test ./lab/sim -run xx -bench HealthyStarts -benchtime 600x` had no start held back, and 2 low.

Single pairs of `big-hosts`, of `full-size-day` at 3,000 hosts, and of `steady` and `deep-rich` with `--hosts 3000 --form-cells --duration 50` were stopped after 28 to 55 minutes of CPU each. So this code has no score for them.

At 4ead99a, one pair of `big-hosts` kept every promise, with a harvest of 0.751 against a target of 0.85. Three pairs of `full-size-day --hosts 300` still broke the window of the zone's crash (1.44%), and gave 0.496, 0.591 and 0.606 with latency ignored.

## At 3,000 hosts

The command is `ebb lab sim NAME --hosts 3000 --pairs N --no-more-pairs`. Three pairs of `ordinary-day` took four hours of CPU.

| Scenario | Code | Pairs | Verdict | Worst window | Harvest | Notes |
|---|---|---|---|---|---|---|
| `ordinary-day` | 491f93ee | 3 | pass | 1.014, in zone a | 0.623 | Both checks are met. |
| The same with its events deleted | 491f93ee | 1 | pass | 1.010 | 0.651 | So the day keeps 0.957. |
| `wide-store` | 491f93ee | 3 | pass | 1.021 | 0.353 | It has 0.467 at 25 hosts. The loss was not traced. |
| `wide-store` | 9bd5ef10 | 1 | pass | 1.021 | 0.359 | This has bids for the store, and congestion prices. |
