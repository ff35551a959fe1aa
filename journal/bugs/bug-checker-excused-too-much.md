# The checker excused too many failures (K44)

**Found by** [a reviewer](../changed-tests-reviewed.md), which is a model.

**How it showed.** One timeout in a real control turned any number of treated timeouts from broken to inconclusive. And a killed front end could have kept any number of requests, for up to the timeout, if their baselines had not ended or it claimed a long cutoff.

**Cause.** Both rules named a cause, and did not ask whether it was large enough.

**Fix.**

- For a while, the control's timeouts excused at most twice as many. **That was undone**, on the verdict of a tester, which is a model: it called 3 against 1 broken, which is within chance, and the lab's contract says that any such run is inconclusive and is run again. Neither verdict is a pass, and the evidence gives both counts.
- A request in a killed front end is overdue if it is over 5 ms older than 1.10 times the control's p99. The treated half may have more of those only by chance, at three deviations. So the excess is bounded by what arrives within one p99, with at most 9 more where the control has none.

**Tests.** `TestAKillExcusesOnlyWhatTheLatencyPromiseLeavesInHand`, and a new case of `TestATimeoutInARealControlLeavesTimeoutsUnjudged`. No old case changed.

**Cost.** None found: `ebb lab sim steady --random-faults 150 --pairs 1` keeps every promise, with 15 more requests in hand than the controls. No real run with a kill was made but the rig's own test.
