# Finding the peers' best settings

## The problem

A comparison is only fair if each peer is as well tuned as Ebb. Each has a timeout, a share of requests for each plan, and a number of parts, and the best values depend on the scenario.
A trial takes as long as a scenario, and the standard rig runs one at a time.

## What the peers get

Baseline beside the extra call, so that they cannot fail a request. Their own connections, a least-in-flight balancer and ejection of dead hosts. And a threshold on hint per unit of size, which none of the
libraries offers and which turned out to do most of their work.

## The search

`go run -C bench . search SCENARIO --name NAME --work timed` climbs one setting at a time. It ran as 24 searches at once, two to an 8-core VM, for 12 minutes. All 150 trials are in `bench/search.jsonl`.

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
