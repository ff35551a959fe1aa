# What is not measured

Four faults had one shape: the estimate was silently missing or bent, and the plan was served as if it were known to be good.

## Missing outcomes

With the default setting and only clicks posted, a true uplift of 0.15 was reported as 0.25, from 0.196 to 0.303.

| Option | Why not, or why |
|---|---|
| Make `zero` the default | It shrinks every estimate of those who lose outcomes at random, and changes what released configurations mean. |
| Withhold whenever an outcome is missing | Some are always on their way, so nothing would ever be printed. |
| Test whether the arms get as many outcomes | Sound, and needs no setting. Alone it prints "0, from 0 to 0" for clicks with a gain too small to detect. |
| That test, and a look at whether outcomes resemble events (chosen) | The second sign is a guess, so writing `unknown` overrules it. Nothing overrules the first. |

The test costs nothing that can be seen: coverage in `TestIntervalsCoverTheTruth95TimesIn100`, where a false alarm counts as a miss, stayed at 94.2% to 95.2%.

## Full tables

With 300 segments a plan that lowered the outcome by 1 kept 50% of requests. The first guess was the estimator's limit of 4,096 cells. That was the cause after version
changes, but here it was the terms' limit of 128 segments: the rest were decided as the segment "" and measured under their own names, so "" never learned anything.

Giving such segments no extra work would have been safe, and would have given up 57% of that traffic. Instead the token says that its segment was unlisted, and the
running estimate counts it under "". Reports keep the real name. The estimator now evicts, replaced versions first, where it used to refuse new cells.

A third cause showed only when timed: 5,000 cells with a week of evidence took 3.1 s to estimate on a busy machine, and the controller waited 2 s, so it would never have had an answer.
It now waits 30 s, and replaced versions are not estimated.

## One wild hint

The price search took its resolution from the mean gain, so one hint of 1e12 left 10% of the attempts (`TestWildRequestsShutNobodyOut`). The same request set the bid of explored work,
a wild size ended exploration, and in the estimator's sums of squares it would outweigh a week of records. Each sum now bounds a request by a high percentile of the others.
Clamping hints in the client was the other option. It needs a limit in the terms, and leaves stored records and the first second unprotected.

## Second choices

A held-out request that sends no message never learns that it would have been refused. So the treated arm must keep its refused requests, though many are then given another plan.

| Option | Intervals that cover the truth |
|---|---|
| The token names only the last draw | 85% |
| It names both, and the second coin's held-out requests stand for all the refused (chosen) | 95% |

Both are from `TestIntervalsCoverTheTruthWithRefusalsAndSecondChoices`. In its first version large requests and high load moved the outcome in opposite ways and cancelled, and the wrong token covered 99%.
Subtracting the second plan's estimated uplift was not built: that estimate comes from other requests, and its error would enter the first plan's. Having held-out requests ask
is the most precise. By calculation, with a share r refused, not asking multiplies the variance by (1+r)/(1-r).

## Harvest

`ebb lab sim`, 3 pairs from each of three seeds (the scenario's, 101 and 201), before and after:

| Scenario | Before | After |
|---|---|---|
| `steady` | 0.598, 0.592, 0.596 | 0.597, 0.588, 0.475 |
| `value-drift` | 0.565, 0.586, 0.589 | 0.595, 0.605, 0.587 |
| `tight-cap` | 0.744, 0.749, 0.754 | 0.747, 0.751, 0.754 |

The 0.475 holds one pair at 0.229, with many quiet spells and every pool held to about a fifth of its capacity: the mark of a cut by the guard. Over seeds 200 to 239, `steady` fell under 0.4 in that way
in 2 runs before and 3 after, two of them with the same seeds. The other runs averaged 0.596 on both sides.

In `bench/estimators`, with 32 seeds, the time to stop harm rose from 23 s to 32 s in 9 runs of 10. Over 300 other seeds the harm served was equal: 5.90 seconds of the segment's traffic on both sides,
and 14.3 against 14.6 (± 0.2) where a missing outcome is zero.
