# Finding the peers' best settings

## The problem

A comparison is only fair if each peer is as well tuned as Ebb. Each has a timeout, a share of requests for each plan, and a number of parts, and the best values depend on the scenario.
A trial takes as long as a scenario, and the standard rig runs one at a time.

## What the peers get

Baseline beside the extra call, so that they cannot fail a request. Their own connections, a least-in-flight balancer and ejection of dead hosts. And a threshold on hint per unit of size, which none of the
libraries offers and which turned out to do most of their work.

## The search

`go run -C bench . search SCENARIO --name NAME --work timed` climbs one setting at a time. It ran as 24 searches at once, two to an 8-core VM, for 12 minutes. There were 150 trials.

| Harvest in the search | `steady` | `off-peak` | `mass-reclaim` | `bottleneck-shift` |
|---|---|---|---|---|
| Best peer with no window over the limit | 0.481 | 0.403 | 0.361 | 0.169 |
| Best peer, latency ignored | 0.530 | 0.475 | 0.371 | 0.169 |
| Best ablation, latency ignored | 0.556 | 0.559 | 0.378 | 0.155 |

## What failed

The search is weak, and should be run again with real burn on a quiet machine.

- Those VMs were too noisy for the latency gate. The control's p99 for `steady` ranged from 46 to 61 ms between them, and most trials were inconclusive.
- The search took "inconclusive" for "passes", so it climbed to timeouts that are plainly too long. That rule is fixed, and `passes` in the file is worked out again from each trial's worst window.
- It was stopped after five to eight trials each, before most had tried deep work. That understates the ablations above all, since their gates make deep work safe.

Even so, it shows that twice the best peer is out of reach wherever heavy is worth much: a threshold on hints and a short timeout already collect most of what the replicas can give.

## The search again, with real burn

`go run -C bench . search steady --name NAME --duration 40`, one entry after another on the standard rig: 49 minutes. These trials replaced those above in `bench/search.jsonl`.

| Entry | Best passing trial | Heavy, deep, timeout, parts | Best with latency ignored |
|---|---|---|---|
| `failsafe-go` | 0.493 | 0.28, 0.03, 45 ms, 2 | 0.520 |
| `quality-factor` | 0.472 | 0.35, 0.03, 38 ms, 4 | 0.515 |
| `concurrency-limits` | 0.437 | 0.35, 0.03, 51 ms, 2 | 0.525 |
| `aegis-bbr` | 0.418 | 0.28, 0, 29 ms, 4 | 0.450 |
| `no-controller` | 0.578 | 0.64, 0.15, 48 ms | 0.578 |
| `fixed-coverage` | 0.369 | 0.35, 0.60, 36 ms | 0.385 |

Climbing alone left each peer's richest setting just over the gate, since it never gives up timeout for a better share. A last step that does so raised `failsafe-go` from 0.433, and was added before any comparison ran.

What is still wrong with it:

- 20 measured seconds of one pair are too few. `failsafe-go`'s best trial passed, and then failed three whole pairs at 1.138.
- Only `steady` was searched. The other three scenarios ran with its settings, which failed or were inconclusive in all of them. That favours Ebb with the gate applied, so [the comparison](../docs/harvest.md#peers) gives no ratio for that.

The wrong guess was that the central loop earns harvest. With the gate ignored it earns 5% over a fixed threshold on hints, and less than none in `off-peak`.
What it earns is needing no setting: the fixed timeout that suits the peak gave a worst window of 1.43 off it, and a median ratio of 1.4 to 1.6 against Ebb's 1.15 to 1.4.
