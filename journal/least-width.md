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

## The room for unseen outcomes

Spend was 9.8 times as wide, and very skewed spend 27 times, because the 400 held-out requests have about eight purchases. The room for unseen outcomes then set the width.
With a million requests (25 seeds) they were 5.3 and 20. That room is a choice, not a bound.

Running `bench/intervals` again showed that [the smaller room](whole-chance.md#skewed-outcomes) had a hole. Bell-shaped outcomes are never zero, so a windfall in 1 of 500 passed for a tail that had been seen, and only 85.8% held.
Asking that the smaller arm expect one windfall mended that, but widened very skewed spend from 1.23 to 1.32. That is now asked only of tails that are heavier than a lognormal one, which costs such spend nothing.

## Bounding the room by a lognormal tail

The room grows with the largest amount seen. So it was widest in the samples that had a huge purchase, while those that miss the truth are the ones that lack it.
For positive amounts it is now at most the margin that a lognormal tail would give, which rests on the logarithms. It is never wider than before.

A scratch simulation of two arms tried 16 kinds of outcome, 5 sizes and effects of 0.3 to 10 times, with 500 trials each. Each cell has the share that held at the worst effect, and the width over a plain comparison's.

| Outcomes, and how many in each arm | Plain | No room | Before | Bound at the sample's spread | **At its upper 95% limit** | That, on borrowed variance too |
|---|---|---|---|---|---|---|
| Purchases of sigma 1.5; 128 and 512 | 87.0% | 98.8%, 1.21 | 98.8%, 1.53 | 98.8%, 1.23 | 98.8%, 1.24 | 98.8%, 1.20 |
| The same; 30 and 800 | 79.4% | 96.8%, 1.52 | 100%, 5.57 | 98.6%, 1.70 | 99.4%, 1.83 | 99.4%, 1.77 |
| Lognormal 1.5; 12 and 400 | 65.2% | 85.8%, 1.85 | 98.6%, 8.58 | 90.2%, 2.20 | 93.2%, 2.53 | 92.8%, 2.44 |
| The same; 30 and 30 | 77.0% | 84.0%, 1.20 | 89.8%, 3.77 | 89.2%, 1.69 | 89.8%, 2.38 | 89.8%, 2.38 |
| Lognormal 3; 450 and 830 | 60.8% | 72.2%, 1.21 | 99.4%, 16.7 | 99.4%, 7.41 | 99.4%, 9.80 | 99.4%, 9.80 |
| Lognormal 1, with 2% of them 50 times larger; 30 and 800 | 43.2% | 94.2%, 2.05 | 100%, 8.25 | 96.6%, 7.12 | 96.6%, 7.12 | 80.0%, 6.85 |
| Purchases of sigma 1.5, with 1% 100 times larger; 450 and 830 | 68.6% | 89.4%, 1.28 | 92.6%, 1.88 | 89.4%, 1.28 | 89.6%, 1.28 | 84.6%, 1.02 |

The last two rows are the cost: where an arm can lack a second, larger kind of amount, coverage fell by 3 points, and by about 5 in smaller arms. The last column is narrower still, and lost too much there.
I hoped that the bound would replace the smaller room for large arms. Without that, the first row was 1.39, so both stay.

| `bench/widths`, very skewed spend | Before | After | Ebb's held | The plain one's held |
|---|---|---|---|---|
| One plan | 1.23 | 1.16 | 98.2% | 94% |
| Three plans | 1.35 | 1.22 | 99.2% | 93% |
| Refusals and second choices | 1.40 | 1.27 | 99.4% | 95% |
| A cut and a ceiling | 1.36 | 1.23 | 98.8% | 92% |
| Unequal sizes | 1.31 | 1.16 | 97.8% | 24% |
| Six plans | 1.50 | **1.35** | 98.5% | 91% |
| All of these | 2.36 | **1.45** | 99.2% | 64% |
| Unequal sizes, value known | 27.3 | **6.8** | 100% | 0% |

Of its 59 cases, 52 are within 1.3, and all hold at least 93.6%. In the other seven the plain comparison holds 91% or less.
Five of them are unequal sizes once the value is known, at 4.1 to 7.5, where the least possible for normal outcomes is 5.6.
For the other two I have no lower bound. They over-cover at this small effect, but the narrower rules that I tried under-cover other outcomes. [Room on one side](room-on-one-side.md) later brought both within 1.3.

In `bench/intervals` every case holds at least 95.8%, but for one in which the holdout seldom has a windfall and the plan takes nine tenths of them (29.5%). Those outcomes can be negative, so the bound has no say.
