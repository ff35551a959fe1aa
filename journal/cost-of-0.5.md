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

The same command, with 8d8512fb and 457bf231 in turn, on such a VM whose host was quiet. No request failed, and latency held in all eight runs.

| Run | Worst window's p99 of 0.4 | Of 0.5 | Harvest of 0.4 | Of 0.5 | Seconds that CPUs waited for the host |
|---|---|---|---|---|---|
| Warm-up | 1.081 | 1.033 | 0.660 | 0.657 | 19 and 2 |
| 1 | 1.036 | 1.001 | 0.689 | 0.655 | 0.5 and 1.5 |
| 2 | 1.024 | 1.004 | 0.680 | 0.643 | 0.5 and 0.7 |
| 3 | 1.032 | 1.032 | 0.676 | 0.663 | 0.5 and 0.5 |

So the fixes cost `steady` 0.025 of harvest at the median, and 0.013 to 0.037 in single runs. Run 2 of 0.5 missed the scenario's target of 0.65.

`wide-store`, likewise, with 8d8512fb and eb54c8d8. The host was busy for most runs. No request failed.

| Run | Version | Latency | Harvest, latency ignored | Seconds that CPUs waited for the host |
|---|---|---|---|---|
| Warm-up | 0.4 | Cannot be judged | 0.036 | 443 |
| Warm-up | 0.5 | Cannot be judged | 0.004 | 524 |
| 1 | 0.4 | Inconclusive: 1.39% over the limit | 0.087 | 284 |
| 1 | 0.5 | **Broken**: 1.66%, from 2 to 7 s | 0.050 | 126 |
| 2 | 0.4 | **Broken**: 2.30%, from 105 to 110 s | 0.209 | 85 |
| 2 | 0.5 | Inconclusive: 1.17%, from 6 to 11 s | 0.348 | 1 |
| 3 | 0.4 | Holds: worst window 1.072 | 0.440 | 2 |
| 3 | 0.5 | Holds: worst window 1.086 | 0.412 | 67 |

So `wide-store` is not shown to keep its promise. Both of 0.5's bad windows were at the start, when that commit took many profiles of its goroutines, which has since been undone. That is a guess at the cause.

`mass-reclaim`, likewise, with 8d8512fb and 63306ff8, four pairs each. **All eight runs broke a promise**, those of 0.4 too, though CPUs waited only 2 to 8 s for the host in five of them, and 36 to 66 s in the rest.
Only the end of each report was kept, so which promise broke is not known. In one run of 0.5 the governor limited `deep` from 24 to 100 s.

The same on another such VM, with 8d8512fb and 9c9f81d8. No request failed, no reply was wrong and no record was lost.

| Run | Version | Latency | Worst window's p99 | Harvest, latency ignored | Seconds that CPUs waited for the host |
|---|---|---|---|---|---|
| Warm-up | 0.4 | Inconclusive | 1.245 | 0.156 | 100 |
| Warm-up | 0.5 | Inconclusive | 1.210 | 0.109 | 79 |
| 1 | 0.4 | Cannot be judged | 1.472 | 0.439 | 111 |
| 1 | 0.5 | Inconclusive: 1.18% over the limit, from 37 to 42 s | 1.148 | 0.552 | 12 |
| 2 | 0.4 | Holds | 1.053 | 0.589 | 0.7 |
| 2 | 0.5 | **Broken**: 1.56%, from 55 to 60 s | 1.216 | 0.557 | 1.2 |
| 3 | 0.4 | Holds | 1.029 | 0.572 | 0.6 |
| 3 | 0.5 | Holds | 1.016 | 0.568 | 0.8 |

So on a quiet host 0.5 broke latency in one pair of two, and 0.4 in neither. That window was not traced. The fixes cost about 0.02 of harvest.

`mass-stall`, likewise, with 8d8512fb and a008b636. No request failed, no reply was wrong and no record was lost.

| Run | Latency of 0.4 | Of 0.5 | Worst window's p99 of 0.4 | Of 0.5 | Harvest of 0.4 | Of 0.5 | Seconds that CPUs waited for the host |
|---|---|---|---|---|---|---|---|
| Warm-up | Inconclusive | Holds | 1.719 | 1.058 | 0.287 | 0.582 | 100 and 4 |
| 1 | Inconclusive: 1.22% over the limit | Holds | 1.091 | 1.057 | 0.588 | 0.568 | 0.9 and 1.1 |
| 2 | Holds | Holds | 1.063 | 1.018 | 0.602 | 0.597 | 0.6 and 0.5 |
| 3 | Holds | Holds | 1.042 | 1.044 | 0.600 | 0.594 | 0.7 and 0.7 |

### The last fixes

9b1c04e7 and 22160867 ran `ebb lab run mass-reclaim --pairs 1 --no-more-pairs` in turn, on a 32-core AMD EPYC VM that ran nothing else. No request failed, no record was lost, and purity and the cap held in all eight. Harvest is with latency ignored.

| Round | 9b1c04e7: latency, worst window, harvest, stolen | 22160867 |
|---|---|---|
| Warm-up | **Broken**, 1.23, 0.305, 41 s | Holds, 1.07, 0.506, 25 s |
| 1 | Holds, 1.03, 0.572, 2 s | Holds, 1.03, 0.575, 0 s |
| 2 | Unsettled, 1.13, 0.560, 16 s | Unsettled, 1.10, 0.562, 7 s |
| 3 | Holds, 1.04, 0.568, 1 s | Holds, 1.07, 0.555, 1 s |

So those fixes cost no harvest that three pairs can show. Their other costs are in their files in [bugs/](bugs).

## Each call, and the ledger's throughput

8d8512fb and 511f6273 ran in turn on a 32-core AMD EPYC VM, once to warm up and then three times each. Its host was busy during the first of the three, for both. Each entry gives all three runs.

```sh
go test . -run xx -bench '^BenchmarkDo$' -benchtime 1s -cpu 1,4
go test ./internal/value/token -run xx -bench . -cpu 1
go test ./cmd/ebb -run xx -bench 'FrontOverhead|ProxyBaseline' -benchtime 1500x
go run ./lab/ledgerload --rate 0 --batch 2000 --for 20s
```

| What | 0.4 | 0.5 |
|---|---|---|
| `Do` with no attempt, on one core, ns/op | 4,877; 3,903; 2,382 | 10,110; 4,721; 4,603 |
| The same, on four cores | 1,400; 1,209; 671 | 7,191; 4,523; 4,696 |
| A token's `Issue`, ns | 889; 637; 637 | 1,103; 864; 798 |
| Its `Verify`, ns | 546; 549; 502 | 794; 586; 593 |
| What the front adds over HTTP/1, µs | 538; 461; 353 | 564; 340; 318 |
| The same, over gRPC | 608; 406; 333 | 524; 319; 314 |
| What the proxy adds, µs | 550; 420; 344 | 491; 320; 316 |
| The ledger's peak, thousands of records a second | 336; 455; 557 | 270; 394; 422 |

`Do` takes about twice as long, and no longer gains from more cores, so a process makes at most about 200,000 calls a second. The likely cause is the one lock around its count of requests in progress.
The sidecars cost no more. The ledger's median peak is 13% lower, and its best run 24%. That load also issues the tokens, which are now encrypted and longer.
The warm-up of 0.5 lost 181 s to the host, and reached only 161,000 records a second.

The sidecars were timed again after their last fixes, with 8d8512fb and ea741ff7 in turn, on three cores of such a VM whose other cores were busy. The front costs 13 to 18 µs more for a call at the median, and the proxy no more.

| What, in µs | 0.4 | 0.5 |
|---|---|---|
| What the front adds over HTTP/1 | 125; 125; 121 | 134; 138; 138 |
| The same, over gRPC | 120; 109; 120 | 126; 139; 138 |
| What the proxy adds | 93; 75; 78 | 77; 81; 94 |

## Python, Java and the agent

8d8512fb and 2269fce6 ran in turn, three times each, on four cores of a 32-core AMD EPYC VM whose other cores were busy. Each entry gives all three runs, in µs. `record.py` and `steps.py` were copied into 8d8512fb.

```sh
bench/agent/record.py
bench/agent/speed.py
bench/agent/steps.py
```

| What | 0.4 | 0.5 |
|---|---|---|
| Python's `record`, median | 19, 9, 6 | 97, 109, 105 |
| Its p99 | 48, 42, 30 | 247, 241, 251 |
| Its p99 beside a thread that computes | 63, 54, 54 | **10,575, 10,623, 10,290** |
| Java's `record`, median | 10, 9, 7 | 89, 93, 104 |
| Its p99 | 77, 68, 74 | 559, 336, 391 |
| Added to a request with no plan, median: threads | 64, 52, 48 | 61, 75, 72 |
| asyncio | 43, 52, 56 | 56, 72, 54 |
| Java | 20, 19, 21 | 22, 24, 22 |
| The same with 16 plans and 64 shards: threads | 64, 65, 59 | 89, 90, 87 |
| asyncio | 74, 81, 62 | 94, 83, 81 |
| Java | 35, 30, 38 | 39, 43, 36 |
| A Python plan's empty step, median: on its thread | 106, 94, 107 | 96, 101, 109 |
| In a task | 150, 141, 146 | 198, 163, 168 |
| Under `to_thread` | 385, 347, 369 | 513, 478, 484 |
| Any `create_future`, once a plan has run | 0.18, 0.18, 0.18 | 0.52, 0.26, 0.26 |
| The agent's CPU for a decision, the middle of three | 16, 16, 17 | 22, 22, 20 |

`record` now waits for [the spool's thread](outcomes-in-a-spool.md). Beside a thread that computes, that takes two of the interpreter's switches, until its credit of 100 ms is spent. The agent's decisions cost a third more, which was not traced to a fix. Java's steps were not timed.
