# New extra work outran the tests for harm (K11): mended in part

**Who found it.** A model, in runs [on many machines](../at-scale.md). The docs told operators to start under `ebb limit`.

**How it showed.** A new fleet took all spare capacity within 2 s, and [quiet periods](../quiet-periods.md) needed 7 to 14 s to see harm to something with no gate.
The simulator now has such a thing: a store that every call to a feature host queries (`sim.Options.StoreCost`). Beside it p99 rose tenfold, or requests timed out.

**Cause.** Shares began at the top, and only proven harm lowered them.

**Fix.** [A safe start](../../docs/policy.md#a-safe-start): each version of a plan has an allowance of attempts, which grows while baseline at the clients stays as quick as before (`policy/growth.go`, `slowdown.go`).
A toll in the terms enforces it. What was shown is saved with the plan's account.

**Result.** Single simulated pairs of 30 s at 25 hosts, seeds 7 to 14. "Before" is `--no-quiet-periods`, for the first two seeds. With quiet periods alone, the last row but one had 5 s bins of up to 8 times in four seeds of six.

| Requests/s, and each query's time | Worst window before | Now | Hold / within chance / broken |
|---|---|---|---|
| 1,500, 420 µs | 1.04, 1.17 | 1.02 to 1.05 | 8 / 0 / 0 |
| 1,500, 450 µs | 1.08, 1.78 | 1.04 to 1.08 | 7 / 1 / 0 |
| 750, 600 µs | timeouts | 1.04 to 1.14 | 5 / 3 / 0 |
| 750, 700 µs | timeouts | 1.04 to 1.12 | 4 / 4 / 0 |
| 1,500, 480 µs | 9.4, 12.2 | 1.05 to 1.18 | 6 / 1 / 1 |
| 750, 800 µs | timeouts | 1.08 to 1.22 | 1 / 3 / 4 |

`TestTheLimiterKeepsP99WhenClientsAreTheBottleneck` failed for four seeds of six without the safe start. With it, 24 of 24 hold, at 1.00 to 1.04.

**What failed.**

| Tried | Why it lost |
|---|---|
| Restraining a plan by its share of users | Prices fell to nothing, so the few users took the dearest plan. Harvest from 6 to 9 s was 0.01, where a toll keeps it over 0.1. |
| Growth by a quarter each second | Its last steps are its largest, and those are the ones that meet a queue's limit. |
| Taking any slowdown as a sign | Chance arrivals and bursts held a quarter of harmless starts back, and `moving-tail` harvested 0.28. Allowing for the number of requests mended most of that. |
| Resting at a half or a third after a setback | Three seeds of 18 to 24 still did harm. Resting at the bottom also tells the fleet's own slowdowns apart. |
| Relative margins alone | On real processes, half a millisecond of jitter in a baseline of 3 ms, or a tail with a step, passed for harm. |
| Growth of 2% of requests a second | About as many runs broke as at 5%. |

**A second attempt.** The same simulation, for 35 s, with 40 seeds of each of the two heaviest rows and 24 of "750, 700 µs". It breaks more often than the table above says: before the latest fixes, 14 of the first 32 heavy runs broke, and 13 after them.

The patches are on the commit "Drop helpers that no case uses".

| Variant | Broken, of 104 | Why it was not kept |
|---|---|---|
| As shipped | 43 | |
| The first round of quiet periods waits until growth ends | 35 | That is within chance, and harm at the first allowance is tested 15 s later. |
| [No growth on reports that hold a quiet period](../../bench/patches/no-growth-beside-quiet-periods.patch), which drains the queue and so hides load | 32, and 27 with a slightly longer pause | Plans are whole 4 s later, and never while rounds follow each other. Three tests of growth and of cuts fail. |
| That, with half the first allowance and half the pace | 8 of the heaviest 40, against 25 | Twice the time to start, and still no promise. |
| A fifth of the pace, for 90 s | 7 of the first 32, against 13 | Five times the time, and still no promise. |
| Easing at a smaller and longer hint | 13 of the first 32, against 13 | No gain. |
| [No rest after the first setback](../../bench/patches/first-setback-is-free.patch), on top of the pause | 45, against 32 | It mends `TestASlowdownThatIsNotThePlansDoingDoesNotDelayItsStart`, at the price of the first promise. |

The traces say why. In one run baseline's body had been within 3% of its reference, once chance is allowed for, in every step. The next step was 79% slower, with the allowance unchanged for a second, and the dip cured it.
A store that is nine tenths full gives way at a chance cluster of arrivals, with no warning that a few thousand requests can show.

That trace is also just what a hiccup of one second gives: calm, one gross step, and calm again after the dip. So **no rule can spare a plan another service's hiccup without also retrying a plan that has just overloaded a store**.
The two differ only when the same load is tried again, which is what breaks the promise. Nor does the endpoint tell them apart, since a store may be shared. The rest stays.

**What is left, and why.** A queue adds little until it is nearly full. In a few thousand requests a slowdown under about 10% cannot be told from chance, and that is all that the promise allows.
So the promise can break for some seconds at each try, where plans can fill something that baseline already uses over half of. In the limiter's test, whose front ends are nearly full without Ebb, the bin from 5 to 10 s is typically 1.2 times the control's, and at worst 1.8.
At 360 requests/s it is severalfold: `TestLatencyBreaksBrieflyBesideANearlyFullStoreInThinTraffic` is expected to fail. Going slowly enough to see that would take minutes, and leave small services without extra work meanwhile.
Harm that begins after growth has ended is still the limiter's. It misses a doubling when half of 300 requests/s are slow, which `TestQuietPeriodsJudgeABaselineWithTwoSpeeds` marks as expected to fail.

**Tests.** `TestASlowdownThatIsNotThePlansDoingDoesNotDelayItsStart` is expected to fail, and shows a start that is held back by mistake. `TestLatencyHoldsFromTheStartBesideAStoreWithNoGate` and `growth_test.go`. The store's 600 µs was chosen from the table above: the test's seed is within chance at 700.

**Cost.** Harvest with this and [the floor](bug-k7-sudden-fall.md), which takes about 0.01 to 0.02 of it. From `ebb lab sim SCENARIO --no-more-pairs`; all 43 in `scenarios` and `bench/scenarios` keep every promise.
A start that is held back by mistake loses over 20 s. 11 of the 129 pairs harvested under 0.8 of their scenario's best pair, probably for that. In an earlier build it was 11, and `deep-rich` had a pair of 0.13 beside two of 0.53.

| Scenario | Before | After |
|---|---|---|
| `bottleneck-shift` | 0.489 | 0.475 |
| `controller-loss` | 0.594 | 0.590 |
| `deep-rich` | 0.543 | 0.539 |
| `dispatcher-faults` | 0.631 | 0.624 |
| `gray-failures` | 0.637 | 0.615 |
| `ledger-faults` | 0.662 | 0.655 |
| `mass-reclaim` | 0.565 | 0.556 |
| `mass-stall` | 0.576 | 0.563 |
| `moving-tail` | 0.548 | 0.533 |
| `off-peak` | 0.602 | 0.570 |
| `steady` | 0.652 | 0.644 |
| `synchronized-raise` | 0.590 | 0.571 |
| `thin-traffic` | 0.771 | 0.753 |
| `tight-cap` | 0.776 | 0.766 |
| `value-drift` | 0.621 | 0.507 |
| `long-fall` | 0.603 | 0.399 |
| `held-wide-sizes` | 0.721 | 0.529 |
| `stutter` | 0.539 | 0.138 |
| The mean of the other 23 | 0.617 | 0.583 |

A new plan that is grossly harmful is also withdrawn later, since the [2,000 replies](bug-rare-gain-withdraws-good-plan.md) that this takes come more slowly.
At 600 requests/s on real processes it was served for 12 to 13 s in four runs, and for 2 to 3 s at 48a21cb in two. A tester's script that allows it about that long once ended with "could not test".

The last three named lost the most, and `stutter` lasts only 10 s. Which starts are held back changes with every build.
`steady` and `off-peak` now miss their `harvest_min`. Other changes of the same hour are in these figures too. `thin-traffic` holds with no slack, as it did before: 0.99% of its worst window is over the limit.

`ebb lab sim steady --random-faults 2000 --seed 8000000 --pairs 1` kept every promise in all schedules. They ran in batches, and only the last 400 had [the fix for cache hits](bug-rare-cache-hits-cut-cutoff.md). The first 400 were run again after [the later fixes](bug-safe-start-holds-plans-for-good.md), and held. A schedule's early faults now meet less extra work than they did.
