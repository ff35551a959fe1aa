# Saying how many replicas are worth having

**Problem.** Extra work fills any replica, so no autoscaler can tell from CPU whether another would pay. The leader has a sample of offered requests, and so the demand curve.
The aim was to foresee the gain from one more replica within 25%, at 0, 1, 2 and 4 replicas.

The design in use is [the third try](#a-third-try-replay-the-queue).

## The first design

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

## A third try: replay the queue

### Where the error was

We saved the leader's market and every request's ending, for the benchmark's six fleets with 0 to 5 replicas and seeds 7 to 12. Values here are for a second.

| Cause | Size |
|---|---|
| Noise of the measured gain | One seed's standard deviation is 2 to 11% at 0 replicas, and 10 to 35% at 4. So four seeds cannot judge 25% at 4 replicas off peak. |
| Displaced plans, holdouts and other prices | Small, once delivered value is summed over all plans. With the measured chances, the market gives 533, 642, 813, 963 and 1,056 at peak, for a true 494, 662, 829, 959 and 1,056 (seed 7). |
| **Chances change with the pool's size** | The largest. At peak, holding them still foresees 92 for the second replica, against a true 168. |
| Second choices made at the last moment | These explain much of that change. They are 35 to 60% of second choices, and need several free slots at once. Clients count their refusals as late. |
| Steps that move from other pools | 0.05 to 0.23 of a core, from the second replica on. |
| Noisy hints | The first replica gets the highest hints, which are the most overstated. With one plan, the model has 321 for a true 239, though its chances are right. |
| Declared cost | 12.8 ms, against 14.5 measured. With no replica, nothing shows this or the hints' noise. |

### The design

For each of up to 12 sizes, the market says what requests would attempt. A replay of 1,024 arrivals by the dispatcher's rules says what becomes of them, and the market is solved again with those chances.
The curve is the value that all plans deliver, less that with no replica. The shaped constants of the first design are gone. Loans still use the demand curve.

One unknown for each plan is set from live reports: how much of the cutoff has gone when its work arrives. With one plan, one such figure gave the measured shares served and finished within 0.02, at 1 to 4 replicas.
Three are guesses. A plan that has not run is taken to arrive when baseline ends and to split in four, and half of all second choices are taken to come at the last moment.
The first is too cautious for these fleets, and so offsets part of the error from hints and cost. **The figures at 0 replicas owe something to that.**

A draw takes 52 ms, against 68 before (`BenchmarkDemandCurves`, one run each). Services take turns as before.

| Variant, on the saved markets | Peak, at 0, 1, 2 and 4 | Load 0.4 |
|---|---|---|
| The second try (three seeds) | 1.20, 0.71, 0.81, 1.09 | 1.78, 1.33, 0.88, 1.28 |
| A replay in which all have their whole cutoff | 1.55, 0.56, 0.71, 1.02 | 3.15, 0.36, 0.29, 0.76 |
| And time gone before arrival | 1.29, 0.75, 0.79, 1.10 | 1.72, 0.94, 0.39, 0.81 |
| And last-moment choices, from late bookings if there is no replica (six seeds from here) | 1.26, 0.97, 0.97, 1.09 | 1.59, 1.13, 0.42, 0.60 |
| And moved steps | 1.26, 0.97, 0.97, 1.09 | 1.59, 1.13, 0.74, 1.06 |
| **Without the case for no replica, and no chance over 1** | 1.18, 0.92, 0.96, 1.10 | 1.16, 1.11, 0.74, 0.89 |

Four rounds of prices and chances did no better than two. We did not shrink unmeasured hints, since that would be wrong for exact ones.

### Results

`BenchmarkAdvice` met the aim in 22 of 24 cases. The dispatcher then gained congestion prices, which the replay leaves out, and **it now meets it in 18**. A later change to batching was not measured.

| Fleet | Before congestion prices, at 0 to 4 replicas | With them |
|---|---|---|
| One plan | 1.12, 0.85, 0.96, 0.93, 0.78 | 1.12, 0.85, 0.95, 0.98, 0.82 |
| Peak | 1.14, 0.94, 0.95, 0.99, 0.91 | 1.11, 0.95, 1.07, 1.01, 0.93 |
| Load 0.7 | 1.08, 1.09, 0.84, 1.01, 0.88 | 1.30, 1.02, 0.84, 1.07, 0.73 |
| Load 0.4 | 1.02, 1.11, 0.78, 1.35, 0.53 | 1.26, 0.83, 0.84, 1.05, 0.58 |
| Uneven sizes and values | 1.34, 1.00, 0.98, 1.01, 0.78 | 1.48, 0.81, 0.99, 0.99, 0.92 |
| Batches of 8 | 0.92, 0.77, 0.78, 0.79, 1.04 | 0.91, 0.749, 0.83, 0.85, 1.09 |

**On fleets that it was not built on, it is not shown to be better.** `BenchmarkAdviceElsewhere` has two seeds, and each model meets the aim in 10 of 20 cases.
In a trial with replicas overbooked by 30%, the old met 14 and the new 11.

| Fleet | The second try, at 0 to 4 replicas | The third |
|---|---|---|
| `held-hasty-segment` | 1.37, 0.98, 0.94, 0.82, 1.05 | 0.88, 1.08, 0.80, 0.86, 0.86 |
| `held-light-features` | 1.10, 0.84, 1.04, 0.89, 1.62 | 1.26, 0.77, 0.76, 1.03, 1.46 |
| `held-wide-sizes` | 2.38, 0.70, 2.56, 0.45, 0.67 | 2.41, 0.65, 2.46, 0.54, 0.73 |
| `unseen-dear-baseline` | 1.66, 0.83, 1.00, 0.72, 1.00 | 1.50, 0.79, 1.03, 0.84, 1.09 |
| `unseen-two-parts` | 1.71, 0.70, 1.31, 0.39, 0.78 | 1.38, 0.59, 1.92, 0.42, 1.00 |

Two seeds are too few: the last fleet's measured gains are 169, 408, 135, 437 and 197 thousand an hour.
The worst first replicas are the hints' doing. With exact hints, `held-wide-sizes` has 0.85 and the uneven fleet 0.90 (one seed, overbooked by 30%).

The advice now depends more on the present size. In the policy's test world, at 20,000 requests/s with 0, 30 and 300 cores, it was 219, 171 and 222, against 243, 222 and 222 before. It never fell within a run of 80 s.

Left to try: congestion prices in the replay, a plan's real limit on parts, a batch's fixed time, and more seeds.
