# How the running estimate forgets, and what it compares with

## The problem

Hints go stale, and the controller must notice within about a minute, from a 5% holdout and 2% exploration, in outcomes whose noise is several times the effect.
When the hints are right, any movement of the estimate is a loss. A real outcome such as a click needs days of data, so one memory length cannot suit everybody.

## Options

`go run -C bench ./estimators`: a closed loop on made-up traffic, 32 seeds. Figures are true value less price, per second. "Size confounds" makes large requests both better and less often chosen.

| Design | Hints right | Size confounds | Noise 100, not 3.5 | Drift | Harm stops, median |
|---|---|---|---|---|---|
| The prior alone | 480 | 480 | 480 | -657 | never |
| Half-life 15 s, one Gaussian prior | 468 | 459 | 413 | 391 | 22 s |
| Half-life 60 s | 476 | 468 | 400 | 342 | 38 s |
| **Average over change points, mixed prior** | 494 | 482 | 429 | 378 | 14 s |
| The same with no baseline curve | 476 | 477 | 442 | 294 | 47 s |
| The same, comparing with the curve instead of the holdout | 488 | 46 | 196 | 395 | 8 s |

The chosen design is not the best under drift: a 15 s half-life is 3% ahead, with a prior set by hand to these units. It is chosen because it is best when nothing changes, has no
unit or memory to set, and keeps a week of evidence in under 70 sums.

All untreated requests of a segment say what the outcome is without extra work, and there are far more of them than holdouts. Comparing treated requests with that curve is the quickest design,
and loses 90% once anything that drives the choice also drives the outcome. So the curve is only subtracted from both arms, where it cannot bias. That alone cuts the time to stop harm from 47 s to 14 s.

## What failed

These were measured before hints were pooled, when the prior alone earned 427.

- **Picking the one best change point** past a threshold of 20 to 1 earned 301 under drift, and lost to both half-lives. Averaging over all of them by their odds gave 363.
- **Falling back to the hints after a suspected change** kept reviving a harmful plan, since a withdrawn plan yields little data to refute it. A change is now a jump from the last belief.
- **Scaling the jump by the outcome's noise** looked unit-free and harmless. With noise 100 it earned 225. Scaling it by the hints, and ignoring likelihood ratios under 1.5, gave 394. That is still under 427.
- **Weighting down requests with high hints**, whose outcomes are noisier, gained nothing (345 against 363).
- **When a missing outcome is zero**, an assignment and its outcome arrive apart. One that straddles a boundary pushes the two sides opposite ways, which looked like a change: 364 with right hints. Counting that noise twice gave 412.

The constants were chosen on this traffic, which copies the `value-drift` scenario's segments. The other columns are the only guard against having fitted to it.

## Noise alone should move nothing

A test once required that, with right hints and noise 100, the estimates earn 0.9 of what the hints alone do. When hints were pooled it was loosened to 0.8 and given other seeds.
The original was right: on its seed the estimator earned 0.74, and it was under 0.9 on 6 of 40 fresh seeds. A posterior mean moves a little with every lucky second, and each move reorders plans.
Likelihood ratios under 1.5 were already ignored for a change. They are now also ignored for "the hints were wrong from the start". The original test is back, and the later one has 0.9 too.

Tried on those 40 seeds, for 120 s each. The hints alone earn about 480 when right.

| Design | Noise 100: surplus | Worst seed's share | Hints wrong from the start, noise 20 | Drift |
|---|---|---|---|---|
| As it was | 461 | 0.77 | 41 | 385 |
| **Ratios under 1.5 ignored for the hints too** | 477 | 0.91 | -36 | 388 |
| Ratios under 3 ignored, for both | 480 | 0.95 | -73 | 381 |
| Ratios under 3 ignored, for changes only | 460 | 0.74 | 37 | 384 |
| 95% trust in the hints, not 75% | 473 | 0.78 | -63 | 392 |

The fourth row was the first guess, that false change points did the harm. They did not.

It is not free. `go run -C bench ./estimators shipped`, which leaves out the first 30 s, went from 429 to 467 with noise 100 and from 378 to 384 under drift, but from 194 to 141 where the hints are wrong and the noise is 20 (the hints alone: -669).
The table under Options is from before this. Over 192 seeds of drift the medians are the same and the tail is a little longer: the slowest stop of harm went from 70 s to not settled in 136 s, and new value was unsettled by then in 4 runs, not 1.
Simulated harvest, 3 pairs, went from 0.599 to 0.604 in `steady` and from 0.628 to 0.639 in `value-drift`.

## Intervals for people

`ebb value` does not use this estimate. Its intervals must cover the truth 95 times in 100 whatever the hints say, so it has no prior, and takes its error from a jackknife over 64 random groups.
That needs only sums, so a notice and its outcome never have to be joined.

## Guards against outliers

| Guard | Rule |
|---|---|
| A rare wild hint | It counts for at most four times the 99th percentile of its plan's, here and in prices. |
| Wild hints or outcomes, for up to 16 s | They count for at most two widths beyond the usual range: the median extremes of the last nine windows, each at least 4 s and 100 nonzero numbers long. |
| For longer | They become the usual range, and hide harm while they last. Once they have ended for five windows, that time's evidence is left out. A number over a million times the median, and over a million, never becomes usual. |
| Rare outcomes that keep coming | They count in full from the third of a size, for as long as an arm has one in 2,000 outcomes or more, however few get the plan. They may move that arm's mean by up to ten widths. |

With no hints the running estimate starts at zero, but allows for an effect as large as those measured for the same plan or segment. A new `version` starts afresh. It follows 5,120 combinations at once, more than can be in use together, and makes room by forgetting replaced versions first.
With `zero`, the requests since the last outcome wait for the next, so the time between batches does not read as no effect.

## Coverage of the intervals in 0.4

A small arm usually lacks the rare large outcomes. So it is not taken to be quieter than the other, and its interval leaves room for more outcomes like the largest seen. Intervals therefore err on the wide side for skewed outcomes. In [the published table](../docs/value.md#ebb-value), 387 or 393 of the 400 trials of 1,500 requests gave an interval, where any did. So did all of the larger ones.

Over 200 seeded runs with hot users, sampling and a fifth of the outcomes missing, the intervals covered the truth this often (`EBB_TEST_SWEEPS=1 go test -v -run Intervals ./internal/value/uplift`):

| Truth | Missing is unknown | Missing is zero |
|---|---|---|
| Known uplift, 3 plans | 97.0% | 97.0% |
| No uplift, 3 plans | 95.5% | 96.0% |
| No uplift, sticky holdout | 98.0% | 97.5% |

With refusals that depend on hint, size and load, the intervals covered no uplift in 96.2% of cases and known uplift in 98.0% (200 seeded runs of 2 plans, same command). The few requests that a second choice holds out count for the first plan too, weighted up to stand for all that were refused.
