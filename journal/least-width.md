# How narrow an interval can be

**Problem.** With requests of unequal size and no hints, a plan that was known to help got intervals 5 to 27 times as wide as a plain comparison's. The aim was 1.3.

## The plain comparison is wrong there

The price gives the plan to the small requests, whose outcomes differ anyway. `go run -C bench ./widths` now also judges the plain comparison. In that traffic its interval held the truth in under 1% of 400 trials.

## What binds

`ebb value` estimates the effect on the replies that were enhanced, since totals and net value need that. Its least variance grows with the mean of p/(1-p), and most such requests have p = 0.98.
Weighting by p(1-p) gives the narrowest estimate of any weighted effect. `go run -C bench ./overlap` computes both bounds, over a plain comparison's width, at equal capacity.

| Policy | Value delivered | Effect on those served | Any weighted effect |
|---|---|---|---|
| Ebb's once the value is known: ±4%, 2% held out | 0.981 | 5.60 | 3.10 |
| ±40%, 2% held out | 0.927 | 2.82 | 1.44 |
| Ebb's while in doubt: ±80%, 15% held out | 0.830 | 1.20 | 1.15 |
| The best policy that lets some weighted effect reach 1.3 | 0.900 | none | 1.29 |

So no estimator reaches 1.3 on this data, and any policy that does gives up at least 8% of the value for good, to sharpen an answer that is already in.

| Option | Verdict |
|---|---|
| Keep the wide dither | It costs 15% of the value. |
| Print the overlap-weighted effect | Not built. It is still 3.1 times as wide. It is mostly about requests at the price or beyond it, so it cannot be multiplied by the replies served. |
| Regress on size | Not built. It is unbiased only if the curve is right where there are almost no controls, and tokens have no size. |
| **Center outcomes on the weighted controls** | Kept. |

## What was Ebb's own fault

Outcomes were centered on the mean of all untreated requests, which are mostly large. The controls that matter are small, so the gap counted as noise.

| Unequal sizes | Before | After |
|---|---|---|
| Normal outcomes, in doubt | 1.31 | 1.18 |
| Normal outcomes, value known | 6.7 | 5.63 |
| Time watched, value known | 5.1 | 4.1 |

The estimate used either that center or a line through the hints' level, whichever was quieter. Near a tie, tallies and a scan chose differently: one estimate of 103 differed by 7.5% of its margin on 100 million records.
The two are now mixed in the share that is quietest. The worst of 103 then differed by 4.7%.

## What is left

Spend is 9.8 times as wide, and very skewed spend 27 times, because the 400 held-out requests have about eight purchases. The room for unseen outcomes then sets the width.
With a million requests (25 seeds) they were 5.3 and 20. That room is a choice, not a bound, so it stays a known issue.

Running `bench/intervals` again showed that [the smaller room](whole-chance.md#skewed-outcomes) had a hole. Bell-shaped outcomes are never zero, so a windfall in 1 of 500 passed for a tail that had been seen, and only 85.8% held.
Asking that the smaller arm expect one windfall mended that, but widened very skewed spend from 1.23 to 1.32. That is now asked only of tails that are heavier than a lognormal one, which costs such spend nothing.
