# Room on one side of an interval

**Problem.** In `go run -C bench ./widths`, very skewed spend was 1.35 and 1.45 times as wide as a plain comparison, and unequal sizes 4.1 to 7.5 times. The aim was 1.3.

Counting misses by side showed the waste. In "all of these" with no widening, the truth lay above the interval in 9.0% of trials, and below it in 0.1%.
A missing purchase can only raise its own arm's mean, but the borrowed variance and [the room](bugs/bug-skewed-outcomes-miss.md) went to both sides.

## The change

Each arm's widening now goes to the side that its missing outcomes would move. A side's share is how far outcomes have reached that way, over the size of the tail's outcomes, and at most 1.
So losses are widened the other way, and bell-shaped outcomes both ways. No side is narrower than the jackknife says. It needs no new sum, so stored tallies give the new intervals.
The sticky table stays symmetric. Withdrawals use other code, which did not change.

## What I tried

A scratch program kept the real tally's sums for each trial, and judged every rule on them. The two middle columns are the benchmark's cases on other seeds.
The last three are 242 comparisons of two arms, with 400 trials each: 10 kinds of outcome, 30 to 830 amounts in an arm, and effects of 0.1 to 3 times on their size or rate. Widths are over a plain comparison's.

| Rule | Six plans | All of these | Mean coverage | Cases under 93% | Width (geometric mean) |
|---|---|---|---|---|---|
| Plain comparison | 1 | 1 | 84.5% | 145 | 1 |
| Jackknife alone | 1.09 | 1.05 | 84.6% | 143 | 1.02 |
| Hall's transformation | 1.50 | 1.54 | 84.9% | 168 | 1.48 |
| Before | 1.38 | 1.43 | 96.4% | 27 | 2.31 |
| One side | 1.24 | 1.27 | 95.5% | 32 | 1.87 |
| And the larger arm borrows the smaller's tail | 1.24 | 1.27 | 96.1% | 29 | 1.96 |
| And its variance, in full | 1.27 | 1.29 | 96.3% | 26 | 1.99 |
| **Or its variance, by the ratio of their sizes** | 1.26 | 1.28 | 96.2% | 26 | 1.98 |
| That, without the smaller room for large arms | 1.44 | 1.34 | 96.5% | 23 | 2.02 |

- Hall's transformation is wider and covers no better. It rests on the sample's skew, which is large when the huge purchase came, and small when it is missing.
- One side alone lost coverage, from 94.2% to 90.2% at a spread of 3. A huge outcome in one arm had widened both sides, and so had covered its lack in the other arm by accident. Borrowing both ways does that on purpose.
- I did not build an estimate from pooled logarithms. It is biased if a plan changes only the large amounts.

## Checked on other data

I fixed the rule first, and then ran 260 new cases, with other sizes, effects and seeds. Hillstrom's experiment was not at hand.
The three real sets were resampled, with made-up effects. They are `danishuni` of the R package fitdistrplus, and `CreditCard` and `NMES1988` of AER.

| Outcomes | Worst coverage: plain | Before | After | Width before | After |
|---|---|---|---|---|---|
| Danish fire losses | 76.8% | 94.2% | 96.2% | 2.67 | 2.09 |
| Card spending | 89.0% | 93.8% | 93.0% | 1.35 | 1.25 |
| Outpatient visits | 69.8% | 91.5% | 91.5% | 2.37 | 1.86 |
| Pareto 2.2 | 82.0% | 96.2% | 96.2% | 2.28 | 1.85 |
| Lomax 1.7, with zeros | 79.2% | 94.0% | 95.2% | 1.80 | 1.57 |
| Weibull 0.5 | 85.5% | 99.8% | 98.8% | 5.19 | 3.95 |
| Prices of 5, 30 and 300 | 71.5% | 83.5% | 83.5% | 1.47 | 1.32 |
| A tenth refunded | 87.5% | 91.8% | 92.0% | 1.80 | 1.67 |
| Rare large chargebacks | 85.2% | 88.0% | 88.0% | 2.43 | 2.03 |
| Losses only | 83.0% | 89.2% | 89.2% | 1.93 | 1.61 |
| Star ratings | 87.8% | 92.0% | 92.0% | 1.27 | 1.18 |

Mean coverage went from 98.0% to 98.1%. The same nine cases are under 93% before and after. In each, the plan doubles the amounts or cuts them to 0.3. With effects of -10% and +3%, none is.

`bench/widths` then gave 1.24 and 1.29 for the two cases. So 54 of its 59 are within 1.3, and all hold at least 93.6%. No case of `bench/intervals` lost more than 0.8 points.

**Cost.** Two of the 242 cases lost about ten points, to 89% and 82%. Both have a spread of 1.5, with 1% of amounts 100 times larger, and an effect of 0.1 or 3 times. A like one lost four, to 94%.

## Unequal sizes

The other five cases cannot reach 1.3. `go run -C bench ./overlap` now gives the efficiency bound for each outcome. It also counts the spread of sizes in the plain comparison's variance, which [the earlier 5.6](least-width.md) left out.

| Outcomes | Before | After | Bound | Bound for any weighted effect |
|---|---|---|---|---|
| Normal | 5.63 | 5.63 | 5.40 | 2.98 |
| Clicks | 5.12 | 4.96 | 4.70 | 3.03 |
| Time watched | 4.07 | 3.79 | 3.40 | 2.39 |
| Spend | 7.46 | 5.49 | 4.63 | 3.01 |
| Very skewed spend | 6.79 | 5.33 | 4.62 | 3.01 |

The plain comparison held the truth in under 1% of each case's trials.
Only a model of the outcome gets under the bound. By arithmetic, a line through size has the width 1.21 and holds 95%, so it would pass the benchmark, whose outcomes are linear in size.
If they follow size to the power 0.8, it holds 1%. I did not build it.

## Tallies and intake afterwards

On 100 million new records (`bench/tallies --seed 3`, two cores), all 103 estimates were within 1.1% of their margin of a scan's, and their ends within 1.5%.
Thirteen reports took 0.37 to 0.88 s. Three of them took 0.48, 0.45 and 0.50 s, alternating with DuckDB's 3.6, 3.8 and 3.7.
Intake was 260, 249, 217 and 178 thousand records a second, alternating with 0.3's 255, 250, 200 and 191 (`lab/ledgerload --rate 0 --batch 2000 --notices --for 15s`).
