# One limiter, and which restraints are needed

## The problem

At e6f8121 the test at gates, the guard at front ends and the cut for stolen time each kept a limit of its own, with three ways down, four ways up and three saved states.
The cut for stolen time took `steady` from 0.63 to 0.54 on a busy VM, and [was never shown to save a run](stolen-time.md). On shared VMs, time is stolen all the time, mostly by neighbors.

## The limiter

The three are now tests, which say *harmless*, *doubtful* or *harmful* at each step. One limiter for each pool halves its share on harm, and raises it by half every 7 s while all say harmless.
What was particular to each way up is now how long its test stays in doubt.

| Tried | Result |
|---|---|
| Always halve | With clients as the bottleneck, p99 was still 1.17 times the control's from 15 to 30 s (`TestTheLimiterKeepsP99WhenClientsAreTheBottleneck`). Gross harm now counts twice, and the test passes. |
| Cut each pool from its own use | One false alarm in `overload-ends` left an idle pool at 3%, and the gates' false alarms under overload cost `moving-tail` up to 0.03. A cut of all pools now starts from the fullest, and that of one pool from its share. |
| Raise only when all findings since a cut are calm | Findings from an overload that had ended held one false cut in place (`moving-tail --seed 1112`: 0.452). Only the latest eight now count (0.491, with one other change). |

### Stolen time

The mean share over 3 minutes, in a model with no harm of Ebb's own (`go test -v ./internal/control/policy -run NotExtraWorksDoing`, and e6f8121's rule on the same losses):

| A neighbor takes | e6f8121 | Now |
|---|---|---|
| 5%, always | 0.92 | 1.00 |
| 30%, for 1 s in 5 | 1.00 | 1.00 |
| 1%, for 10 s in 40 | 0.75 | 1.00 |
| 5%, for 4 s in 40 | 0.85 | 0.97 |
| 5%, from the tenth second on | 0.84 | 0.97 |

Where extra work itself draws a loss of 5%, the loss is there for 17% of the time. The price is that a loss under 2%, or one that is there from the first seconds, is no longer cut at all.
None of this was run on a real busy VM, and the simulator steals no time.

### A heavy loss is never excused

That price was too high. On a host that was short of CPU, [seven scenarios in a row](every-scenario-once.md) had a p99 of 1.11 to 1.52 times the control's. The ratio followed what the treated half lost *beyond* its control, at about 6% for each 1%.

| Option | Why, or why not |
|---|---|
| Learn the usual loss under a deep cut, and allow 2% more | A loss of 6% swings by more than 2% by itself, so this would cut all the time anyway, by a longer road. Not built. |
| Each gate judges its own machine | Replicas on the same VM would carry on, so it cannot stand alone. We first thought it needless too, and [added it](at-scale.md#one-starved-vm-breaks-a-window) after two runs broke. |
| **Over 4%, always cut** | Extra work at most doubles a core's running time, so under 4% its part is under 2%. |

In a model where extra work doubles a loss of 3, 6 or 9%, it now adds under 2% on average (`TestAHeavyLossHoldsExtraWorkDownWhoeverBeganIt`). The neighbors' losses in the test above went from 5% to 2.5%, since 5% is now cut on purpose. That makes it a weaker test: its old case of 5% for 4 s in 40 now gives a mean share of 0.85, where it asked for 0.9.
The first version cut down to 3%. A test on real processes then got no enhanced reply while a parallel build had 3 to 7% stolen, probably because a cut starts from what is in use, and nothing was yet. These cuts now stop at an eighth.
A starved host cannot be made to order, so **the benefit is shown only in the model**. The cost is certain: most of the harvest, wherever over 4% is stolen.

## Each restraint, switched off alone

`ebb lab sim SCENARIO --no-more-pairs`, with the dispatcher. Differences in harvest under about 0.005 are chance.

| Restraint | Scenario | Harvest with, without | Without it | Kept |
|---|---|---|---|---|
| The client's ramp on returning capacity | `mass-reclaim`, `mass-stall` | 0.536, 0.539; 0.546, 0.549 | Nothing changes | No |
| The head start of a first cutoff | `controller-loss` | 0.576, 0.585 | Nothing changes | No |
| No exploring of hopeless plans | `bottleneck-shift` | 0.468, 0.470 | Nothing changes | No |
| The hold on substitution | `mass-reclaim` | 0.536, 0.545 | Deep attempts double after the reclaim, and two checks miss | Yes |
| Thinning booked plans meanwhile | `mass-reclaim` | 0.536, 0.542 | They rise 1.5 times, and the same checks miss | Yes |
| The client's pace | `steady` | 0.630, 0.636 | `overload-ends` and `thin-fall` break the promise | Yes |
| Discounting refused plans | `steady` | 0.630, 0.620 | Harvest falls | Yes |
| Discounting gates that fail | `gray-failures` | 0.577, 0.567 | Harvest falls, and a window is inconclusive | Yes |
| Quiet periods | `steady` | 0.630, 0.629 | [Harm at front ends](quiet-periods.md) goes unseen | Yes |
| A shorter cutoff after a missed renewal | `controller-loss` | 0.576, 0.581 | Nothing here; [a random schedule](random-fault-schedules.md) broke | Yes |
| A shorter cutoff for a quick client, or shard | `steady`, `bottleneck-shift` | the same | Nothing here; a quick group's own p99 rises in their tests | Yes |
| Coverage ceilings | `steady` | the same | Nothing here; inflated hints overrun prices in their test | Yes |
| The leader's ramp on a raise | `synchronized-raise` | 0.587, 0.585 | Overshoot is 1.10, not 1.06 | Yes |
| The ramp on a regained lease | `synchronized-raise` | 0.587, 0.594 | Nothing here | Yes, for outages so long that prices have forgotten the clients |
| Waiting 1 s to price a loss | `mass-stall` | 0.546, 0.544 | Nothing here; [it gained 0.02](holding-substitution-back.md) with tickets | Yes, as it cuts nothing |
| Leaving outages out of chances | `mass-reclaim`, `mass-stall` | 0.536, 0.538; 0.546, 0.544 | Nothing here | Yes, as it cuts nothing |
| A first share of 80% | `steady` | 0.630, 0.631 | Nothing here | Yes; it now lasts only 7 s |

## Counts

| In `policy` and `choose` | e6f8121 | Now |
|---|---|---|
| Limits that harm moves | 3 | 1 |
| Restraints: those limits, the cutoff, and the rows above but quiet periods and the two that cut nothing | 18 | 13 |
| Named constants | 162 | 165 |

The constants did not fall. The limiter and the client lost some, the cutoff gained about as many, and the sample gained four for other reasons. Twenty-two belong to the test at front ends, whose parts were not switched off one by one: [most answer a recorded failure](quiet-periods.md#what-we-got-wrong).

## What is left

Under overload, baseline is so noisy that the test at front ends stays in doubt. Quiet periods then took up to a third of requests in `overload-ends`, and one pair of three had a false cut.
