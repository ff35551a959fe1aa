# Learning value from features

**Problem.** Few callers have hints. Without them Ebb spent at random within a segment, and `no-hints` harvested 0.506, where good hints give 0.68.

## The design, and what I did not build

| Choice | Instead of | Why |
|---|---|---|
| Features give a positive factor on the segment's measured value. | A learned hint | A hint that appears midway contradicts the evidence from before it. With a factor, the prior, change detection and withdrawals stay as they are, and a factor of 1 is exactly segments. |
| The token records that factor, and the running estimate divides by it. | Nothing | Otherwise a segment's value rises as selection improves, and is then multiplied by the factor again. |
| The controller draws bins, and tokens hold 4 bits a feature. | Values in tokens, or bins in the configuration | Values would take 64 more characters and reveal more. Configured bins are work that nobody should have to do. |
| Each feature's trend and shape is either off or of a size that the data choose. | Ridge regression | Most features are useless, and a ridge passes their noise on. It also needs no matrix inverse. |
| The outcome's own pattern is offered as one direction, with a prior mean of zero. | Ranking by who responds anyway | That pattern is learned from every request. The coin then has to settle only one number, whose sign may be negative. |
| Five fading windows. The longest is used, unless a shorter one contradicts it. | Sums that never forget | Patterns change within a version. Replaced versions count only in the longest, and for a bounded amount. |

## Trials

`go run -C bench ./features -seeds 6` runs the real chooser, bins and estimator in a loop, with a price of its own. Figures are the gain over a random choice's.
I set the learner's constants before the first run, and have not changed them. These runs had the wide dither's [first setting](whole-chance.md#a-wide-dither-while-the-value-is-in-doubt).

| Traffic | Segments | Features |
|---|---|---|
| Five of 16 matter; uplift 3%, 10%, 30% | 1.37, 1.57, 1.67 | 1.53, 1.96, 2.09 |
| None matter; 3% (30 seeds, difference -0.03 ± 0.03) | 1.39 | 1.36 |
| None matter; 10%, 30% | 1.61, 1.75 | 1.61, 1.74 |
| Only an interaction matters | 1.74 | 1.73 |
| Uplift in proportion to clicks | 1.01 | 1.52 |
| Those who click gain least | 1.00 | 1.39 |
| Categories, a U, copies and gaps | 1.00 | 1.83 |
| Spend whose noise follows a feature | 1.37 | 1.49 |
| Outcomes 5 minutes late; in batches of 5 minutes | 1.36; 1.57 | 1.76; 1.93 |
| Capacity for all | 0.94 | 0.94 |
| A new version's first minute | 1.00 | 1.56 |
| Ten minutes after a new version reverses the pattern | 1.00 | 1.44 |
| Ten minutes after it reverses with no new version | 1.00 | 1.03 (worst 0.95) |

The last row was the weak spot, and with the dither's final setting it fell to 0.81. A contradicted window gave way to the next shorter one, which was still mostly stale, but too weak to be contradicted in its turn.
It now gives way to the window that contradicted it. That gives 1.41 (worst 1.29), and 1.52 with a new version. Four steady rows that I ran again did not change.
Asking for 1.5 standard errors in place of 2.5 gave 1.47, but I kept the stricter test, which is made every second. `docs/features.md` has steady rows at the final setting.

**Data that I did not design.** Twelve audiences were drawn from random rules with interactions and correlated features, and run once. Features gained 0.00 to 0.51, with a median of 0.25.
I also replayed a real natural experiment with `-csv`: `Fertility` from the R package AER, 254,654 census rows, in which two children of one sex make a third more likely.
With five features, and age's quartile as the segment, segments gave 1.07 and features 1.12 (20 seeds). The replay takes each group's observed rates as true, so part of that gain is the sample's noise. No real ranking log was tried.

**`no-hints`**, simulated with three pairs, harvests 0.623 and keeps every promise that the simulator exercises. The same scenario with no features has 0.494 (one pair).

**Real processes.** On a single node the mean true gain of an enhanced reply rose from 1.0 to 1.9 within 20 s. From Python, through the agent, 97% of plans went to the helped device within 20 s.
A cluster of three was upgraded from 0.3 under load, controllers first, so that 0.3's ledger got tokens with features. Then each machine's controller and ledger node were killed in turn.
All 77,771 acknowledged outcomes were on every node. Learning began once the last ledger node was new, and the gain did not dip through the kills.

**Cost**, with 16 features and three plans, on a busy machine. A decision takes about 650 ns. An estimator takes 860 ns a record, up from 410, which is about a quarter of a core more at 400,000 records/s.
A fit takes 6 ms, once a second. The saved sums take 460 kB, and the weights 1 kB of a lease. Intake with features was not timed on a real ledger at full size.

## What went wrong

- **The simulator passed and the first real cluster learned nothing.** Reweighing a surveyed request copied it field by field, and dropped its features. It now clones the message, and `TestAClusterLearnsWhichRequestsAPlanHelps` runs the real path.
- **Two minutes of wild outcomes stopped all learning**, for as long as their squares took to fade. A cell now starts again when the usual range shrinks 30-fold.
- **Harvest fell from 0.642 to 0.593** on the scenario's first pair, after I had widened the dither and the prior, among other changes. Undoing either gave about 0.63. Together they kept an expensive plan in doubt and in use.
  Ending the wide dither sooner took three pairs from 0.612 to 0.623. That was chosen after seeing the scenario, so I checked six other seeds at 50 hosts: 0.613 before and 0.617 after, with none under 0.61.
  There the narrow dither gave 0.611 and the old prior 0.618, so most of the fall was that pair's luck.
