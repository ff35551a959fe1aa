# Plans take turns to read a store

## The problem

On real processes, `wide-store` broke p99 in the second after its neighbor arrived (1.235), and its median was at the limit (1.100). The simulator showed neither.
One pair has only one such second, so `bench/scenarios/store-neighbors.yaml` has nine. With [the first window](store-window.md), a real pair of it broke the same way, and a build that logged every read showed this:

- Even with no neighbor, baseline's reads took 2.4, 5.0 and 8.3 ms at p50, p90 and p99, against 1.0, 2.1 and 4.1 in the control. That used nearly all of both allowances before any surprise.
- In the two bad seconds, the requests over the limit had spent 9 to 11 ms in the store.

The code had four faults.

1. **A plan left the window when its first part went on to the next stage.** Lanternfeed's plans had 3.3 parts, so most reads were under no limit and no pause.
2. A plan held its place through its earlier stages, so the number really reading swung widely around the limit.
3. The threshold followed p99 alone. Here p99 is three times the median, and the median is what binds.
4. The pause after a slow read began only when that plan left, and the next quick plan cancelled it.

## Options

One simulated pair each of `wide-store`'s first minute, seed 1, with only a short neighbor at its end. All but the first row have plans of one part, and reads of up to 1,000 candidates.

| Design | Harvest | Median of untouched requests | p99 of baseline's reads |
|---|---|---|---|
| The first window | 0.435 | 1.069 | 6.8 ms |
| The same, with one part | 0.470 | 1.045 | 6.0 ms |
| A threshold of 9% of p99 | 0.469 | 1.034 | 4.7 ms |
| Each plan backs off between its reads | 0.476 | 1.041 | 5.9 ms |
| Turns, a fixed two at a time, of six plans admitted | 0.496 | 1.040 | 4.7 ms |
| **Turns, one at a time** | 0.504 | 1.023 | 3.6 ms |

Reads that follow one another act on a queue like one large read, and plans arrive at random. With turns, that randomness queues in the dispatcher, where it costs only the plan's spare time.
A turn for every read would bound parallel reads too, but costs a round trip and three frames for each, and was not built.

## What each change gains

`ebb lab sim wide-store --seed 11`, means of three pairs. Each row but the first two takes one change out.

| Build | Harvest | Median of untouched requests |
|---|---|---|
| Before | 0.387 | 1.065 |
| **Shipped** | 0.467 | 1.040 |
| The threshold follows p99 alone | 0.453, and one pair inconclusive | 1.062 |
| The leader sells 1.15 times the limit, not 0.85 | 0.443 | 1.043 |
| Plans on a store are split as finely as others | 0.438 | 1.041 |
| Lanternfeed reads 500 candidates a call, not 1,000 | 0.434 | 1.039 |

The last is a change to the service, and the peers have it too. Waiting for turns and having fewer parts cost time: the median of all requests went from 1.21 to 1.25 times the control's.

The queueing model has plans of one stage and one part, so it shows only the costs. `go run -C bench ./stores/model -size 200 -seed 301 -n 10 shipped`:

| Law | Broken of 240, at 1,500/s | Work | Broken, at 200/s | Worst rise | Work |
|---|---|---|---|---|---|
| Before | 0 | 58% | 3 | 12% | 68% |
| **Shipped** | 0 | 51% | 6 | 15% | 59% |
| Cuts of 15% | 0 | 56% | 8 | 15% | 66% |
| Cuts of 10%, steps of 0.04 | 1 | 61% | 10 | 15% | 71% |

The last row was the choice on seeds 1 to 6, and these seeds showed it wrong. They then chose the shipped steps, so they are not fresh for that row.
Three of the shipped law's five worst cases at 200/s are where the store is half of baseline's time and only the probing trickle runs.

One pair at 3,000 hosts keeps every promise that the simulator tests. Its worst window is 1.020, and its harvest 0.354, against 0.316 before. Many cells then pick a shard's hosts at random, so turns cannot even out each host's load.

## Against fixed caps

Three simulated pairs, with `feature_hosts: hidden` and `deep_cap`. Harvest is over the uncapped oracle. A cap of 4% holds at 0.274, and 5%, 6% and 8% break latency.
The window has 0.456 on those seeds, or 1.66 times as much. With [the rig's stray slow reads](real-fleets-on-real-processes.md#the-gaps) it has 1.35 times. The aim of 2 is missed: about 0.10 of either figure is the heavy plan, which reads no store.

## On real processes

`ebb lab run wide-store` on a 32-core AMD EPYC VM **keeps every promise with three pairs**. p99 is 1.023 times the control's, and 1.056 in the worst window. Untouched requests' median is 1.041.
Harvest is 0.368 (0.351, 0.374 and 0.380), against the aim of 0.45. The first pair lost 11 s of CPU to the hypervisor, and alone was inconclusive at 1.121.

One real pair of `store-neighbors.yaml` each:

| | Before | After |
|---|---|---|
| Latency | broken | inconclusive |
| p99 ratio in the neighbor's first second, the worst three of nine | 1.22, 1.18, 1.03 | 1.15, 1.09, 1.06 |
| Requests over the limit in those nine seconds, of about 10,800 | 75 | 71 |
| Median of untouched requests | 1.089 | 1.065 |
| Baseline's reads with no neighbor: p50, p90, p99 | 2.4, 5.0, 8.3 ms | 1.9, 4.1, 6.6 ms |
| Front ends' CPU | 1.88 | 1.63 |
| Harvest | 0.363 | 0.348 |

So on real processes turns bought margin and no harvest, and **a neighbor's first second is still close to the limit**. Beside the neighbor, 5% to 7% of requests still go deep, and baseline's reads take about 1.5 times the control's.
The next thing to try is a limit that grows more slowly while most turns are slow.

**A later short pair broke latency.** At df15854, `bench/scenarios/tuning-store.yaml` gave p99 ratios of 1.28 and 1.65, with only 6% of requests going deep. A run with no Ebb and no extra work broke against the same control too, at 1.07 and 1.21.
It was not repeated, and its cause is not known.

`bottleneck-fan-out.yaml` has gated shards. Three simulated pairs pass at 0.431. One real pair served deep plans to 14.5% of requests at 0.455, and kept every promise but latency, which was inconclusive at 1.103.

## On Redis

[The manual](../docs/stores.md#measured-on-redis) has the command. Each entry is plans for 100 requests, and the worst window's rise in p99. Every answer was right.
Fixed rates ran on another VM of the same kind, with controls of their own and `--warmup 2s`.

| Case and share | Design | Seed 61 | 62 | 63 |
|---|---|---|---|---|
| Steady, 5% | Ebb | 22.9, +3.1% | 20.3, +2.9% | 21.1, +2.2% |
| | 22 | 22.1, +2.2% | 21.8, +2.8% | 22.0, +2.9% |
| | 26 | 26.0, +4.5% | 25.7, +3.1% | 26.0, +3.9% |
| | 30 | 29.9, +6.5% | 29.6, +5.9% | 29.9, +6.2% |
| | 34 | 21.4, **+217%** | 33.3, **+12%** | 32.5, **+24%** |
| Steady, 15% | Ebb | 3.5, +4.3% | 3.4, +4.2% | 2.5, +3.5% |
| | 8 | 8.1, +5.6% | 8.0, +2.8% | 8.0, +2.9% |
| | 12 | 12.1, +4.1% | 11.9, +4.0% | 12.1, +2.1% |
| | 16 | 16.0, +5.0% | 15.9, +4.8% | 16.0, +3.5% |
| | 20 | 20.0, +5.8% | 19.8, +5.4% | 20.0, +5.6% |
| Steady, 50% | Ebb | 0.0, **+13.5%** | 0.0, **+11.5%** | 0.0, **+10.6%** |
| | 0.5 | 0.4, +1.6% | 0.5, +2.3% | 0.4, **+60%** |
| | 1 | 0.9, +0.5% | 0.8, +3.0% | 0.8, **+23%** |
| | 2 | 1.7, +4.1% | 1.7, +9.4% | 1.7, +7.6% |
| | 4 | 3.4, +7.9% | 3.3, **+10.9%** | 3.4, +3.1% |
| Neighbor, 5% | Ebb | 6.2, +3.2% | 5.2, +2.1% | 5.1, +3.5% |
| Hot shard, 5% | Ebb | 3.0, +2.7% | 2.4, +3.2% | 2.7, +3.0% |
| Doubled cost, 5% | Ebb | 10.5, +3.1% | 9.7, +2.8% | 9.5, +4.5% |

- At 5%, Ebb does **72% of the best safe rate, and the aim is 75%**. The first window did 23.6 plans on other seeds, or 79%, with rises of up to 7.4%. So turns cost a tenth of the work here.
- At 15% it does at most 16%. A read takes 1.1 ms with no extra work, and is slow from about 1.6 ms, so ordinary reads keep cutting the limit.
- At 50% p99 rose by about 0.6 ms in each worst window, with next to no plans served. The SDK's own cost is the suspect, but no `null` pair ran to show it.

A first run of seed 61 had 23% to 42% of a core stolen, in controls too, and judges nothing. In the table's order it gave 10.4, +14%; 1.1, +87%; 0.0, +310%; 1.5, +16%; 1.1, +13%; and 5.5, +34%.
