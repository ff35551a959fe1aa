# A neighbor's loss of 5% costs most of the harvest, and its tests were lowered (not fixed)

**Who found it.** A reviewer, which is a model ([its judgement](independent-check.md#changed-tests)).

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

**Not tried.** Excusing a heavy loss after a longer trial under a deep cut, which might restore the lasting burst but not the steady case. Each gate's own cut would blur that trial.

**Tests.** `TestANeighborsHeavyLossCostsLittle` has the old losses and limits, and is marked as expected to fail, with floors that it must not fall under. [A review](changed-tests-reviewed.md) agreed that no rule passes the steady case, and found that unproved for the bursts. `TestAHeavyLossHoldsExtraWorkDownWhoeverBeganIt` also covers the host that loses 2.5%.
`TestACutAndTheUsualLossOutlastALeaderAndAnOutage` stays at 3.5%.
