# Ebb and its peers on a quiet machine

## The problem

No entry had passed a run on [the shared VMs](peers.md), so nobody knew what keeping the latency promise costs a peer. The whole suite takes 4.8 hours, and we had two half hours.
Each was on a fresh VM of 32 AMD EPYC cores that ran nothing else, with real burn, 25 hosts and no added distance. The peers had the first, and Ebb the second.
[`bench/results`](../bench/results) has each run's figures. The raw files were not kept.

## Tuning

A trial is one pair of the first 14 s of `tuning-peak` and of `tuning-middeep`, on which nothing is judged. All trials share one control of each.

```sh
go run -C bench . compare scenarios/tuning-peak.yaml --duration 14 --pairs 1 --only NAME --set JSON --control-from FIRST --out DIR
```

The base is a hop of 4 ms, a wait of 0.88, deep parts of 14 ms, and offers of 0.85, 0.4 and 0.15 to replicas, shards and serving hosts. Ratios are the worse of the two scenarios.

| Entry and change | Mean harvest | Worst window | Untouched median | Verdicts |
|---|---|---|---|---|
| Gateway: none. The VM's first load. | 0.453 | 1.11 | 1.17 | fail, inconclusive |
| Hop 3 | 0.473 | 1.07 | 1.09 | pass |
| Hop 3, wait 0.8 | 0.435 | 1.06 | 1.07 | pass |
| Hop 3, shards 0.2 | 0.458 | 1.07 | 1.07 | pass |
| Serving 0.08 | 0.432 | 1.03 | 1.04 | pass |
| Wait 0.96 | 0.489 | 1.09 | 1.10 | pass |
| Wait 0.96, hop 5.5 | 0.470 | 1.08 | 1.10 | fail, pass |
| Wait 0.96, shards 0.2 | 0.470 | 1.07 | 1.10 | pass |
| **A:** wait 0.96, replicas 1 | 0.493 | 1.08 | 1.08 | pass |
| **B:** wait 0.96, deep parts 7 | 0.486 | 1.08 | 1.06 | pass |
| `host-priority` | 0.451 | 1.05 | 1.06 | pass |
| `aegis-bbr` | 0.458 | 1.06 | 1.05 | pass |
| `concurrency-limits` | 0.463 | 1.06 | 1.06 | pass |
| `failsafe-go` | 0.454 | 1.05 | 1.06 | pass |
| `quality-factor` | 0.442 | 1.06 | 1.05 | pass |

The guess was that a peer would need a shorter wait. A longer one gained more than a shorter hop did, and still passed. Only the gateway tried it, so part of its lead over the others is more tuning.
Smaller deep parts cost no harvest and seem to harm baseline less, as they should where a running call keeps its core.

A rule fixed beforehand chose A for the whole scenarios: mean harvest, less twice any excess of p99 over 1.07 or of the untouched median over 1.09.
**A was too bold.** It passed none of the six, so short trials overstate what a peer can keep. It also overfilled the model servers, which no trial had.
`bench/peers/tuned.go` therefore has B for the gateway, and the base for the others. None of them is yet shown to keep the promise in all six scenarios.
