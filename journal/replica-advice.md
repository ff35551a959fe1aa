# Saying how many replicas are worth having

**Problem.** Extra work fills any replica, so no autoscaler can tell from CPU whether another would pay. The leader has a sample of offered requests, and so the demand curve.
The aim was to foresee the gain from one more replica within 25%, at 0, 1, 2 and 4 replicas.

## Design

The leader fixes the pool's price at 14 values, solves all other prices again at each, and reads the load. The area under that curve is what the pool adds, net of what other plans would have earned.
Fixing the price and not the supply makes it work with no replica. A curve costs 10 to 40 ms, so services take turns, eight a second at most.

A cell with few slots falls short of that area in two ways. It turns requests away while its slots are busy, for which we use a smooth minimum of load and capacity, shaped by hand after a short queue. And its requests finish later, which we first left out.

The table has the advised gain over the measured one. The fleet is `steady` with all but some of its five one-core replicas reclaimed, seed 7. The measure is true value delivered over 60 s.

| Model | One plan, at 0, 1, 2 and 4 replicas | Three plans at peak |
|---|---|---|
| The chances of finishing as they are now | 1.37, 0.65, 0.60, 0.77 | 1.47, 0.54, 0.74, 0.75 |
| Parts run side by side on more slots | 1.16, 1.01, 0.75, 0.76 | 1.35, 0.77, 0.84, 0.75 |
| **And the wait falls as 1/slots** | 1.01, 0.98, 0.88, 0.89 | 1.25, 0.79, 0.88, 0.84 |

Counting the refusals of tight requests as lateness changed nothing beyond noise, and was dropped.

## On new seeds

`go test ./lab/sim -run xxx -bench 'Advice$' -benchtime 1x`. Each cell is the advised and the measured gain, in thousands an hour, as means of seeds 101 to 103, and their ratio. It was not measured on real processes.

| Fleet | 0 replicas | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| One plan, load 0.4 | 811 / 793 (1.02) | 726 / 770 (0.94) | 650 / 575 (1.13) | 366 / 473 (0.77) | 304 / 366 (0.83) |
| Three plans, peak | 682 / 496 (1.37) | 388 / 691 (0.56) | 409 / 538 (0.76) | 337 / 388 (0.87) | 309 / 341 (0.91) |
| Three plans, load 0.7 | 406 / 156 (2.60) | 374 / 500 (0.75) | 281 / 377 (0.75) | 226 / 336 (0.67) | 183 / 224 (0.82) |
| Three plans, load 0.4 | 196 / -120 (-1.63) | 254 / 257 (0.99) | 155 / 247 (0.63) | 110 / 183 (0.60) | 75 / 104 (0.72) |

**The aim is met with one plan, and missed where plans stand in for each other.** There the first replica earns less than advised, and the later ones more.
At a load of 0.4 the first replica even loses value. The dispatcher sends it the urgent steps of `deep` plans, more than it can run, and `heavy` plans then wait behind those.
A limit on such steps took that fleet's harvest from 0.437 to 0.490, against 0.525 with no replica, and did nothing at peak.

## Not flapping

The advice moves only when it is 10% off, and falls only after two minutes. It rests on offered requests and not on use, so adding a replica hardly changes it (`TestAdviceStartsFromNoReplicasAndHoldsStill`).
It is not saved for the next leader. It is absent for that leader's first seconds, which an autoscaler takes as no news.

## A second try

The worst error was the dispatcher's: [a lone replica lost value](moves-to-replicas.md). With that mended, variants of the model were scored on curves saved from five fleets, with seeds 7 to 10.

| Change, each on top of the last | Peak, at 0, 1, 2 and 4 replicas | Load 0.7 | Load 0.4 |
|---|---|---|---|
| None | 1.04, 0.77, 0.70, 0.75 | 1.26, 1.01, 0.75, 0.55 | 1.85, 1.21, 0.78, 0.94 |
| The least valuable requests are the ones refused | 1.26, 0.85, 0.77, 0.83 | 1.57, 1.14, 0.84, 0.63 | 2.44, 1.43, 0.94, 1.12 |
| A tight cutoff refuses more; its constant was fitted here | 1.16, 0.82, 0.76, 0.83 | 1.35, 1.06, 0.81, 0.63 | 2.06, 1.30, 0.92, 1.22 |
| An empty pool will refuse a quarter, who lose their other plan (two seeds) | 1.13 at 0 | 1.17 at 0 | 1.85 at 0 |

A fourth width, and other weights for the wait, changed little. Exact hints removed only part of the error at peak, in one seed.

`BenchmarkAdvice` then ran seeds 201 to 204. Its last two fleets were new.

| Fleet | 0 replicas | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| One plan | 0.99 | 1.00 | 1.17 | 1.02 | 0.89 |
| Peak | 1.26 | 0.74 | 0.84 | 0.85 | 0.84 |
| Load 0.7 | 1.25 | 0.99 | 0.73 | 0.70 | 0.79 |
| Load 0.4 | 1.79 | 1.38 | 1.04 | 0.79 | 0.68 |
| Uneven sizes and values | 1.46 | 0.85 | 0.91 | 0.72 | 0.75 |
| Batches of 8 | 1.01 | 0.75 | 0.75 | 0.76 | 1.04 |

**The aim is still missed.** At 0, 1, 2 and 4 replicas, 13 of 24 ratios are within 25%, and seven more within 28%. One seed's measured gain varies by 50 to 100 thousand an hour, of 100 to 850.

The new fleet found an old bug, and first had **6.95** at 0 replicas. Its proxies had stated 16 slots on one core, and gone before any call. Each slot was then taken to do a core's declared work. That cell was run again after the fix.

A likely cause of the low figures is not modeled. A request that leaves `deep` for the replica relieves its shard, so at peak a fifth fewer `deep` attempts delivered only 3% less.
