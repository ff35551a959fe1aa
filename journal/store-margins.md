# More work from a store, and a p99 of 5 ms

**The problems.** With [turns](store-turns.md), Ebb did 72% of the best safe fixed rate on Redis, and the aim is 75%. With a p99 of 5 ms, p99 rose by over 10% with almost no plan served.

**The choice.** The law is unchanged, since nearly every law that did more work also broke more runs. The rise at 5 ms is narrowed down, and not mended.

## Other laws

These ran in `bench/stores/model`, on seeds 1 to 10 at 200 requests/s and 1 to 5 at 1,500. A ninth case had a neighbor that leaves. The variants' code was not kept.

| Law | Broken of 270, at 200/s | Worst rise | Work at 1,500/s, share 5% | Share 15% |
|---|---|---|---|---|
| **Shipped** | 4 | 26% | 91% | 24% |
| Steps grow with the root of the limit | 4 | 26% | 90% | 40%, but less in most other cases |
| A plan gives up at its first slow read | 4 | 26% | 91% | 22% |
| and the threshold is 14% of p99 | 8 | 26% | 96% | 35% |
| and it is 10% | 3 | 26% | 83% | 32% |
| A turn is judged by its mean read | 18 | 26% | 97% | 38% |
| Reads are judged against their time at rest: twice the quickest, plus 8% of p99 | 10 | 26% | 91% | 50% |
| A plan reads only after its own baseline's read was quick | 1 | 10% | 90% | 25% |

The last is the best lead for thin traffic, since baseline's reads sample the queue for nothing. As modelled it gets no work from a distant store at 15%, and Python and Java do not time baseline's reads.

### One cut for each queue

Turns that overlap meet the same queue, and each cuts the limit. This variant made no cut during the pause after an earlier one. It was built, measured and taken out.

| | Shipped | One cut |
|---|---|---|
| Plans for 100 requests on Redis, seed 61, one pair each | 21.6 | 25.2 |
| Broken of 240 modelled runs, at 200/s | 3 | 12 |
| Simulated `wide-store`: harvest, and untouched requests' median | 0.474, 1.041 | 0.476, 1.047 |
| Real `wide-store`, three pairs | Held earlier, at 0.368 | **Broke latency**; 0.353 otherwise |

The real break was 1.65 times the control, from 6 to 11 s, and no window broke in two pairs. That is before any event, and **its cause is not known, so the shipped law is not cleared**.

Redis ran seven cases at once, with `--cores 28 --warmup 12s`. Entries are plans for 100 requests, and the worst rise in p99. Up to a third of a core was stolen with seeds 71 and 72, and 1% with 73.

| One cut | Seed 71 | 72 | 73 |
|---|---|---|---|
| Steady, 5% | 14.3, +1.0% | 17.6, +2.3% | 27.2, +3.5% |
| Steady, 15% | 1.0, +6.2% | 1.5, **+20%** | 5.0, +2.1% |
| Steady, 50% | 0, +10.0% | 0, **+26%** | 0, **+178%** |
| Steady, 50%, no plan offered | **+22%** | **+28%** | +6.5% |
| Neighbor | 2.7, +2.4% | 3.9, +5.2% | 7.9, **+14%** |
| Hot shard | 1.7, +1.2% | 2.7, +4.0% | 4.0, +3.6% |
| Doubled cost | 7.5, +2.6% | 8.7, +4.2% | 13.2, +4.1% |

With seed 73, the neighbor's front end stalled for 18 ms. At 50% the shards waited 91 ms for their cores, against 3 ms in the control.

Fixed rates ran on a shared machine, with the same seeds. A rate of 26 raised p99 by 3.5%, 3.4% and 2.6%. For 28 it was 19%, 22% and 7%; for 30, 30%, 13% and 5%; and for 32, 25%, 11% and 9%.

## The rise at a p99 of 5 ms

One guess was that Ebb's server took the shards' cores, since the benchmark did not pin it. It now does. These are the worst rises in percent on a shared machine, with seeds 71 to 73 and `--warmup 8s`.

| Design | Server on the run's cores | Server apart |
|---|---|---|
| Ebb | 16, 13, 20 | 17, 20, 79 |
| Ebb with no plan offered (`null`) | 289, 238, 9 | 205, 133, 2 |
| No Ebb (a fixed rate of 0.001) | 124, 4, 2 | 4, 4, 7 |

Earlier runs with seed 61 gave, in that order of designs, 10, 99 and 12, and then 12, 24 and 71, on shared cores. Apart, Ebb gave 8 and `null` 34.

- **The guess was wrong, or is only a part.** Sharing cores made the shards wait 85 to 211 ms in 20 s, but p99 also rose by 20% in a run where they waited 4 ms.
- **Held replies are not the cause.** One logged run held 22 of 29,833, and all of those left before baseline's p99.
- **Asking and probes are not needed for it**, since `null` does neither.
- **It comes in bursts.** That logged run's p99 was 4.93 ms over all 20 s, against 4.96 ms.
- **The machine alone does not explain it.** Ten of twelve runs with Ebb passed 10%, against one of six without.

Two suspects remain: the ledger's disk syncs on the same machine, and garbage collections that the SDK adds to a front end with a small heap.
One pair each of `--warmup 8s --seed 81 steady/50/null` points to the second: p99 rose by 16%, by 27% with the ledger in memory, and by 5% with `GOGC=off`.

## Turns for Python and Java

Their plans took a turn before they started, and only reported reads. The agent now answers each read when it may begin, through the code that Go plans use. That adds a local round trip to each read, which was not timed.
Waiting would block an event loop, so asyncio has its own `ebb.aio.read`.
