# What breaks p99 beside a store

**The problem.** One real pair of `wide-store` [broke p99](peers-on-a-quiet-machine.md#ebbs-worse-runs) at 1.20, nine seconds after its neighbor came. On Redis, a p99 of 5 ms rose by over 10% with no plan served.

**The choice.** The law stays. Three stricter ones cost work and left the tail as it was. The breaks seen here were single queues of 50 ms at one shard, some with no extra read near them. **What starts those is not known, and nothing was fixed.**

All runs were on quiet VMs of 32 AMD EPYC cores, a few minutes old.

## What the rig's store does

A build that was not kept logged every read at both ends, every turn, every collection and stolen time. These are from one pair of `ebb lab run wide-store --duration 99` and one more treated half.

| | Baseline's reads: p50, p90, p99 in ms | Limit | Slow turns | Deep replies |
|---|---|---|---|---|
| Control | 1.0, 2.1, 3.8 | | | |
| Treated | 2.0, 4.5, 7.8 | 1.27 | 9% | 15% |
| Control, 91 to 96 s | 2.1, 4.9, 9.3 | | | |
| Treated, 91 to 96 s | 2.8, 6.6, 12.0 | 0.66 | 25% | 5.4% |

The scenario asks a third of each shard for baseline, but the process takes half a core, and 70% with plans. So with the neighbor it is three quarters full before any plan.
The break at 91 s did not recur in three halves. Their worst windows were 1.10, 1.16 and 1.40, all in the first 30 s. The last ran the root law below.

## Stricter laws

The guess was that the limit stays too high beside a neighbor. With a share *p* of turns slow it settles at (1 - *p*) / 4*p*, which is still 0.25 when half are.
A second guess was that the threshold follows the neighbor's delay up. It does, but only from 4.0 to 4.5 ms.

Steps of 0.07 times the root of the limit left it at 0.62 there. The other two laws, in `bench/patches/growing-steps.patch`, start the step at zero after each slow turn and raise it with each quick one, up to 0.1.
They ran 62 s of `wide-store` whose only event was a neighbor from 32.2 to 61.2 s, against one control. All but the last two columns are from 40 s on.

| Law | Limit | Deep replies | p99 of reads | p99 of replies | Most reads over 15 ms in a second, with the neighbor | Harvest |
|---|---|---|---|---|---|---|
| Control, from 33 s | | | 12.7 ms | 49.0 ms | 53 | |
| **Shipped** | 0.58 | 4.8% | 12.6 | 48.8 | 25 | 0.282 |
| **Shipped** (t) | 0.60 | 4.7% | 13.4 | 49.6 | 45 | 0.271 |
| The step grows by 0.005 | 0.16 | 1.2% | 14.5 | 49.1 | 140 | 0.227 |
| The same (t) | 0.19 | 1.3% | 15.6 | 49.9 | 139 | 0.231 |
| By 0.003 (t) | 0.02 | 0.2% | 15.4 | 52.1 | 134 | 0.197, and broken at 19 s |

**Taking away 96% of the extra reads bought no latency.** On Redis at a share of 15%, the step of 0.005 also cut plans for 100 requests from 5.6 and 5.2 to 1.7 and 1.3.
In the queueing model at 200 requests/s, seeds 1 to 10, it broke 3 runs of 240 against 5, and did 45% of the best rate's work against 59%.

The three large bursts came 8 to 11 s after the neighbor, as the first break did. That may be chance. The governor's probe ends a little earlier, and is the next thing to log.

## The bursts

| At | Longest wait in the store's queue | Shards | Plans' share of the store | Longest that a running call lost its core |
|---|---|---|---|---|
| 4.6 s | 48 ms | one | 0 | 3 ms |
| 5.0 s | 33 ms | another | 0 | 3 ms |
| 19.2 s (t) | 53 ms | one | 3% | 7 ms |

They broke windows at 1.40 and 1.42. No store collected garbage then, and no core had over 10 ms in 100 stolen.
So the store either stalled between two calls, or ran slowly for some tenths of a second. The rig runs it at the lowest priority, with two threads on one core, so any stray thread of the machine goes first.
None came in 160 s of controls, against 610 s of treated halves, which does not clear Ebb's other load on the machine.

Another wrong guess was first touches of the heap. In rows marked (t) every process touched its heap beforehand. That cut a store's early page faults from 1,200 a second to 40, and the third burst came all the same.

## A p99 of 5 ms on Redis

`go run -C bench ./stores --seed 102 steady/50/DESIGN`, and seed 104. Entries are the rise in p99 in the worst window, and over all 20 s.

| Design | Seed 102 | 104 |
|---|---|---|
| No Ebb, with `GOGC=70` in the second half | 0.8%, -2.3% | 5.4%, 1.4% |
| `null` | **33.5%**, 5.8% | 7.7%, 5.4% |
| `ebb` | 5.6%, 1.4% | **12.2%**, 6.3% |
| and the ledger in memory | 5.7%, 2.1% | 8.5%, 6.5% |
| and `GOGC=off` | 3.9%, 1.5% | 7.1%, 3.4% |

**Collections are at most a small part.** The SDK adds about 450 bytes a request to the benchmark's 1,000, so one comes every 6 s and not every 8. Of the 72 worst tenths of a second in these halves, three had one.
The 33.5% was one stall of the front end for 11 ms, with no collection near. Controls stalled for up to 7 ms.

What repeats is a rise of 1% to 4% in the median, or 20 to 80 µs. A profile on a busy machine put 25 µs a request in `ebb.Do`, spread over deciding, signing and metering, with no part over a third.
So the SDK seems to use about half of the allowance at 5 ms, and a stall of a few milliseconds the rest.

## The unchanged law, measured again

At 2001b1d4, three real pairs of `wide-store` **keep every promise**. p99 is 1.006 times the control's, and 1.071 in the worst pooled window. Harvest is 0.373, against the aim of 0.45.
**The first pair alone had 1.19 from 2 to 7 s**, and the others 1.05 and 1.06. Its burst was at 6.2 s, when one store used 84% of its core and none was stolen. That points away from stray threads. Reads were not logged.

On Redis, entries are plans for 100 requests and the worst rise in p99. Each two seeds had a VM. In brackets is the front end's longest stall. There was no time for a third pair of each event.

| Case, share and design | Seeds | First | Second |
|---|---|---|---|
| Steady, 5%, Ebb | 102, 104 | 24.3, +2.5% | 23.0, +3.0% |
| | 121, 122 | 22.5, +3.6% | 24.2, +3.2% |
| A fixed 28 | 111, 112 | 27.7, +3.2% | 27.5, +4.9% |
| 30 | 111, 112 | 29.7, +4.0% | 29.2, **+14%** (17 ms) |
| 32 | 111, 112 | 31.7, +8.8% | 31.3, +9.2% |
| | 121, 122 | 31.2, **+12%** (2 ms) | 30.6, **+14%** (2 ms) |
| Neighbor, 5%, Ebb | 121, 122 | 6.2, +2.6% | 6.4, +2.9% |
| Hot shard, 5%, Ebb | 121, 122 | 3.4, +3.4% | 3.9, +2.8% |
| Doubled cost, 5%, Ebb | 121, 122 | 10.4, +4.2% | 10.9, +3.2% |
| Steady, 15%, Ebb | 111, 112 | 5.6, +2.1% | 5.2, **+11%** (11 ms) |
| | 121, 122 | 4.6, +1.6% | 4.9, **+32%** (13 ms) |
| A fixed 24 | 111, 112 | 23.5, **+22%** (7 ms) | 23.5, **+12%** (2 ms) |
| Steady, 50%, Ebb | 121, 122 | 0, +4.6% | 0, +2.1% |

At 5% Ebb does 23.5, or 79% of a fixed 30. [The last figure](store-turns.md#on-redis) was 72% with the same law, on other seeds and VMs, so this is not shown to be a gain.
