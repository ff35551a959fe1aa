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

## The comparison

Ebb ran at 5732fd21. [The manual](../docs/harvest.md#peers) has each scenario. Every run is whole and has one pair, except Ebb's three of `real-models`. The two entries were on different VMs and did not alternate.

| Mean harvest | Ebb | Gateway, A | Ratio |
|---|---|---|---|
| All six, latency ignored | 0.518 | 0.475 | 1.09 |
| The same, with only the first seed of `real-models` | 0.484 | 0.475 | 1.02 |
| The four old scenarios, latency ignored | 0.575 | 0.501 | 1.15 |
| All six, a broken run counting 0 and an inconclusive one in full | 0.456 | 0.240 | 1.90 |

**Twice the best peer is missed, and the last row is no evidence that it is near.** In the trials, halving the serving hosts' offer brought every ratio under 1.04 for 12% less harvest than A. If that held in whole runs, the first row would be about 1.24.

The roofline binds. Twice A on the four old scenarios is 1.00, the whole of an oracle that pays nothing for calls or queues.
In `steady` the gateway already delivers 4.47 of the 5 replica cores, against Ebb's 4.22, and wins more from `heavy`: 0.487 against 0.432. It pays with a median of 1.40 against 1.15.
All of Ebb's lead is deep work, 0.234 against 0.096, which it can do because it takes cores back. [The one-core shard](what-limits-harvest.md) limits that.

**The gateway harvests more from model servers.** B had 0.578, against Ebb's best pair of 0.551, with 18% waste against 29%. It broke 10 windows, against a control copied from Ebb's run minutes before.
Ebb delivered 2.49 of 4.55 replica cores, its bad pair included, and A 3.19. A quarter of Ebb's `heavy` attempts gave nothing; [late answers from batches](batching.md#results-on-real-processes) are the known suspect.

## Ebb's worse runs

- **`wide-store` broke three windows.** From 91 to 96 s, while the neighbor ran, 114 of 5,930 requests were over the limit. Only 0.8 s was stolen, so nothing points to the machine. It was not run again.
- **The first pair of `real-models` harvested 0.234**, against 0.524 and 0.551. The three lost 46 s to the hypervisor. It resembles [the noisy start](standard-rig-during-0.4.md) that held plans back before, but the guards' reasons were not kept.
- The warm-up, 20 s of `steady` on grpc-go, broke two windows with 16 s stolen. [A VM's first load](stolen-time.md#on-real-losses) often loses time, so it says little about grpc-go.

## The broken windows of `real-models`

They did not recur. Three pairs passed, with 4.8% of windows void against a limit of 5%. One interleaved pair had a p99 ratio of 0.980 [0.968, 0.990], so there is no steady harm. That cannot rule out a rare burst.

The guess was that hosts stall on first touching their heaps, since several earlier bursts came in the first 15 s. So a script read each host's page faults and system time four times a second during the three pairs.
Hosts do take about 300,000 faults in the first 10 s and 35,000 in the next, alike in both halves. But no burst came with them: treated halves had 113, 53 and 49 requests over 80 ms, controls 52, 62 and 48, and the worst second was at 56 s. The cause is still unproved.

## Runs that remain

Use one quiet 32-core machine, and load it for five minutes first.

| Command | Minutes | Question |
|---|---|---|
| `ebb lab run wide-store`, then with `--null` and `--interleave` | 33 | Is the break Ebb's? |
| `ebb lab run` of `steady`, `mass-reclaim`, `bottleneck-shift`, `mass-stall`, `moving-tail` and `synchronized-raise` | 61 | Do three pairs hold? The last three were not run here at all. |
| `suite --only priority-gateway --pairs 1`, at B and then with `Serving` 0.08 and `Wait` 0.88 | 19 each | Which setting keeps the promise everywhere? |
| `compare` of the other peers as above, with `--set '{"wait":0.96,"deep_part_ms":7}'` | 3 | Is the gateway still the best? |
| `suite --only ebb,priority-gateway,concurrency-limits` | 115 | The ratio, with three pairs and shared controls. |
| The same with `--transport grpc --pairs 1` | 38 | Does it hold on grpc-go? |
| `steady`, `deep-rich` and `mass-reclaim`, alternating with 54a4774 and ea5f534 | 78 | What did 0.4 gain? |
