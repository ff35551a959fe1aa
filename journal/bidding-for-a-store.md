# A store's window is kept full, and low bids do not queue

**The problem.** On Redis, Ebb did 72% to 79% of the best safe fixed rate, and the aim is 75%. [Bolder laws](store-margins.md) for the window all broke more runs.
Yet the same law does 91% in the queueing model, where a plan is always waiting. `go run -C bench ./stores --logs DIR steady/5/ebb` showed the difference: the limit was about 2.6, and only 1.8 plans were in flight.
The leader sold 0.85 of the limit, because [selling more](store-turns.md#what-each-change-gains) let marginal plans crowd out valuable ones.

**The choice.** The leader sells 1.3 times the limit, and the dispatcher chooses. An order's bid is its value less its charge and its second choice, for each millisecond of its turn.
A usual bid or a higher one may wait a quarter of its time, as before. Half that bid may wait a quarter as long. The window's law and its threshold are unchanged.
Held-out requests ask by the same rule. Orders that explore make no bid, so their guessed value does not select them.

## What each change gains

Redis is plans for 100 requests at a share of 5%, with seeds 206, 207 and 211. All rows ran at once on a quiet VM of 32 cores, on different cores for each seed, each with its own control.
Harvest is from `ebb lab sim wide-store`, with `--seed 11 --pairs 2` and `--seed 21 --pairs 4`. Every simulated run passed. In these builds exploring orders also bid.

| Sold | Patience follows | Redis | Worst rise in p99 | Harvest |
|---|---|---|---|---|
| 0.85 (before) | nothing | 22.9, 23.3, 22.7 | 3.8% | 0.468, 0.465 |
| 1.3 | nothing | 24.9, 25.7, 25.9 | 3.2% | 0.436 |
| 0.85 | the bid | | | 0.471 |
| 1.3 | the bid | 24.4, 24.3, 25.8 | 3.9% | 0.470 |
| **1.3** | **its square** | 24.8, 24.9, 25.3 | 3.3% | -, 0.477 |
| 1.7 | its square | 25.0, 25.3, 26.6 | 3.6% | |
| 1.3 | its square, up to 1.5 times the usual | 25.4, 24.4, 26.0 | 3.9% | 0.485, 0.482 |
| 1.7 | the same | | | -, 0.477 |
| 1.3 | its square, up to twice | | | -, 0.457 |
| 1.1 | the bid, up to 1.5 times | | | 0.488, 0.479 |
| 1.3 | the same | | | 0.470, 0.474 |
| 1.3 | its square, with half the rest after a slow read | 25.3, 25.4, 26.7 | 3.7% | |

Selling more is the whole gain on Redis, where all requests are worth the same. Bidding gains nothing alone, but removes what selling more costs where values differ.

- Longer waits for high bids gain 0.005, and a little longer still loses 0.02, so none waits longer than before. Three variants with a shorter usual wait gave 0.474 to 0.476.
- Half the rest gains 3%. It was left, since the rest is [what protects thin traffic](store-window.md#the-race).
- Three first pairs on four shared cores, with seed 1, gave 21.7 before, and 24.9 and 25.9 for the two rows of 1.3 with up to 1.5 times. p99 rose by at most 3.3%.

## What it costs elsewhere

These are simulated, on the shipped code. Entries are harvest and the worst window's p99 ratio.

| Scenario | Before | After |
|---|---|---|
| `wide-store`, four pairs from seed 21 | 0.465, 1.044 | 0.473, 1.054 |
| `bench/scenarios/store-neighbors.yaml`, three pairs | 0.416, 1.075 | 0.433, 1.060 |
| The same with `--hosts 8 --shards 1 --pairs 9` | 0.376, 1.057 | 0.371, 1.057 |
| With 4 hosts | 0.196, 1.043 | 0.198, 1.032 |

On Redis the dispatcher refuses 38% of orders, against 20%, so more requests make a round trip for nothing.

## The shipped code on Redis

At 3f0054db, on a fresh quiet VM: `go run -C bench ./stores --first-core 4 --cores 28 --seed 300 steady/{5,15,50}/ebb {neighbor,hot,cost}/5/ebb steady/5/31`.
Entries are plans for 100 requests and the worst window's rise in p99. In brackets is the front end's longest stall. Seed 210 ran on the trial build of the chosen row. Every answer was right.

| Case and share | Seed 300 | 301 | 302 | 303 | 210 |
|---|---|---|---|---|---|
| Steady, 5% | 25.9, +2.9% | 23.4, +4.1% | 25.5, +3.0% | 23.5, +2.7% | |
| A fixed 30 | | | | | 29.8, +5.3% |
| A fixed 31 | 30.6, +6.1% | 29.8, **+15%** (2 ms) | 30.8, +7.7% | 30.4, +9.7% | |
| A fixed 32 | | | | | 31.3, **+13%** (3 ms) |
| Neighbor, 5% | 7.6, +3.0% | 6.3, +4.2% | 6.7, +2.7% | 6.3, +2.8% | 6.5, +2.6% |
| Hot shard, 5% | 4.2, +3.3% | 3.1, +3.8% | 3.6, +3.1% | 2.5, +3.8% | 3.5, +5.4% |
| Doubled cost, 5% | 12.3, +3.2% | 11.4, +3.2% | 11.8, +4.3% | 11.5, +3.3% | 12.4, +3.8% |
| Steady, 15% | 6.2, **+28%** (13 ms) | 4.8, +2.2% | 4.9, +0.6% | 5.2, **+12%** (15 ms) | 5.6, +3.4% |
| Steady, 50% | 0, +6.9% | 0, +4.1% | 0, +7.2% | 0, +7.6% | 0, **+10.3%** (6 ms) |

At 5% Ebb does 24.6. Seed by seed, that is 77% to 85% of what a fixed 31 does, which is itself not always safe. The old code did not run on these seeds.

**The front end stalls more with Ebb, and why is not known.** Over both VMs it stalled for 10 ms or more in 7 of 50 runs with Ebb, and in none of 62 without. Both breaks at 15% had such a stall.
