# A window that spans a fall in load

## The problem

`ebb lab sim bench/scenarios/random-9700137.yaml --hosts 12 --pairs 1 --no-more-pairs` had 2.28% of a window over its limit. Three tenths of the clients die at 21.2 s, so the p99 from 20 to 25 s is 40 ms.
Nearly all the slow replies had left before the fall, under a cutoff of 51 ms. No watch for falls can help those, so only a standing margin can.

If the rest of a window is quick, its p99 is a lower quantile of its first part: p98 for a half, and p97 for a third. Only hosts with a queue can get much quicker when load leaves.

## Options

One schedule says little, so the options ran on [instant-fall](../bench/scenarios/instant-fall.yaml), where two fifths of the load leave: `--hosts 12 --pairs 1 --no-more-pairs`, with seeds 100 to 147.
Harvest is from `ebb lab sim steady deep-rich --seed 40 --duration 60 --pairs 6 --no-more-pairs`. All figures are simulated, and chance moves a harvest by about 0.01.

| Margin | Pairs with a window over 1% (worst) | The schedule | `steady` | `deep-rich` |
|---|---|---|---|---|
| As before | 9 (1.47%) | 2.28% | 0.662 | 0.531 |
| `unseenFall` of 8%, and not 1.5% | 0 | Holds | 0.621 | 0.514 |
| Full trust after 12 windows, and not 4 | 1 (1.01%) | Holds | 0.655 | 0.533 |
| With a mean queue of n, n% count as over p99, up to 3% | 1 (1.11%) | Holds | 0.636 | 0.535 |
| Half of that | 5 (1.28%) | 1.24% | 0.646 | 0.545 |
| **All of that, in cells' cutoffs only** | 1 (1.00%) | 1.20% | 0.641 | 0.539 |

At 25 hosts, 8 of the 48 pairs had been over 1%, and one of them beyond chance. Now one is, at 1.05%.
The schedule's 1.20% is within chance. Without `--no-more-pairs` it holds after four pairs.

**A wrong guess.** The slower trust looked best, and had a story: the least of four windows leaves less room than the least of twelve.
But with the fall at 61.7 s, the old rule still had 6 pairs over 1% (1.40%). So it would only have hidden the defect from runs of 40 s.

The margin is left to cells because the leader's rule then stays as its tests have it, and the result is about the same. Clients of 0.3 do not get it.

## What it costs

`ebb lab sim all`, before and after. The second row also has the fixes for [takeovers](a-cutoff-for-each-cell.md#after-a-takeover) and [nearly full hosts](wrong-convictions.md#on-nearly-full-hosts).

| | `steady` | `controller-loss` | `dispatcher-faults` | `mass-reclaim` | `mass-stall` | `deep-rich` | `off-peak` |
|---|---|---|---|---|---|---|---|
| c1910e6 | 0.655 | 0.594 | 0.617 | 0.549 | 0.570 | 0.546 | 0.610 |
| 9a7a0df | 0.641 | 0.576 | 0.599 | 0.548 | 0.559 | 0.545 | 0.604 |

So it costs 0.01 to 0.02 at peak load, and up to 0.03 in [the fleet scenarios](fleet-scores.md#with-room-for-a-sudden-fall). `steady` now misses its target of 0.65. The promise comes first. It was not measured alone on real processes.
A deep enough fall must still break the window that spans it, unless no reply is ever held past an idle fleet's p99.
