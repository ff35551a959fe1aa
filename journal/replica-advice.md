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
