# A neighbor's loss of 5% costs most of the harvest, and its tests were lowered (K41, K47: partly fixed)

**Who found it.** A reviewer, which is a model ([its judgement](../independent-check.md#changed-tests)).

**How it showed.** c060c6b made any loss of over 4% a reason to cut, and lowered the losses in `stolen_test.go` from 5% to 2.5% and 3.5%.
With 5% the mean share is 0.15 for a steady loss (1 was asked), 0.85 for bursts (0.9), and 0.19 for a lasting burst (0.95). The limit stays at an eighth, where it was to return to 1.

**Cause.** The old steady case allows no cut at all. But at a full share, a neighbor's 5% gives the very same readings as 2.5% that extra work has doubled.
That adds 2.5%, over the 2% that latency can bear. Only a cut tells them apart, so no rule can both pass the old case and protect that host.

**Tried.** Moving `stolenMost`, with the old losses and the newer tests together:

| `stolenMost` | Old losses | Loss that extra work adds, to hosts that lose 2.5% and 3% without it |
|---|---|---|
| 4% | All four fail | Within 2%, and the share stays down |
| 5.5% | Steady and lasting fail | 1.8% and 1.4%, but the share ends at 1 and 0.81 |
| 6.5% | Steady and lasting fail | 2.1% and 1.9% |
| 8% | Pass | 2.5% and 2.6% |

Latency comes before harvest, so the rule stays at 4%.

## A second attempt

Two redesigns were raced, each over 200 seeds of the tests' noise. The last column replays 3 minutes of a busy VM's own `steal` (mean 2.9%) from 200 starting points, as the loss that a full share of extra work doubles.

- **Patience.** After a heavy burst that did not come back with the raises, the level is the median of 8.5 s, until the next cut.
- **[A trial](../../bench/patches/stolen-trial.patch).** That, and a heavy loss is excused if 8.5 s at half a share leave most of it. The old limit of 0.95 allows no deeper or longer trial.

| Design | Mean share under a neighbor's 5%: always, bursts, lasting | Hosts that extra work does harm, and that end with over 0.7 of it | Replay: mean share, and time with over 2% added |
|---|---|---|---|
| Before | 0.15, 0.86, 0.19 | 0 to 2% | 0.19, 5.0% |
| **Patience** | 0.15, **0.93**, 0.19 | 0 to 2% | 0.22, 6.0% |
| A trial | 0.75, 0.94, 0.77 | **20 to 24%** | 0.50, **24%** |

Patience is shipped, and the bursts have their old limit again. **It costs** 2.5 s more of one loss that extra work does cause, after each such burst.
The trial acquits a fifth of the hosts that it should protect, and still misses the old limits: stolen time varies more by itself than half a share changes it.

K47's test has its old host again, which loses time from 0.6 of its spare CPU, and its old limit of 0.6 on lasting work. Two of its limits are not back:

- **A loss of 1% brings no cut.** It costs about 5% of p99, which is within the promise, and `small bursts` asks that it bring none.
- **The first cut is to a half, and not to 0.3.** Another follows in 3.5 s if that is not enough. A host that needs 0.3 has its loss for 14% of the time, where the old test allows 30%.

**Tests.** `TestStolenTimeThatIsNotExtraWorksDoingCostsLittle` and `TestANeighborsBurstDelaysOnlyTheNextCut`.
`TestANeighborsHeavyLossCostsLittle` (the steady and the lasting loss, with floors) and `TestAnyLossThatExtraWorkCausesIsCutToAThirdAtOnce` are expected to fail. [A review](../changed-tests-reviewed.md) agreed that no rule passes the steady case.
`TestAHeavyLossHoldsExtraWorkDownWhoeverBeganIt` also covers the host that loses 2.5%. `TestACutAndTheUsualLossOutlastALeaderAndAnOutage` stays at 3.5%, since a loss of 5% never becomes usual.
