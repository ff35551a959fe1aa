# The tests that changed for 0.6

The reviewer is a model, which wrote none of these changes. It read every change to a test that existed at 0445f555, and ran the old assertions on the new code.

    git diff --diff-filter=MDR 0445f555 -- '*_test.go' '*test/*.go' scenarios lab/check lab/oracle bench/peers bench/scenarios

No scenario, checker's gate, oracle or peer changed. Two scenarios were added, and the soak's fleet got three zones.

## Looser, and put right

| Test | Change | Verdict |
|---|---|---|
| sim, `replay.hold` | Any window might have one request over its limit. It was changed after `random-12200376` failed. | Not as strict. That schedule is kept for one slow reply in its last window, so the change excused its very symptom. The old rule is back for every schedule. All passed it at about 39a6ae99, but at a56d5cc7 that one failed again, by 1 of 30 requests. That may be chance, and was not traced. It passes again since [an idle plan waits 10 s to be explored](what-the-trial-replaced.md), so no schedule is excused. |
| `TestExtraWorkStartsSoonInThinTraffic` | An attempt by 7 s, not 6. | The old test passes, and is back. |
| `TestTheDemoIsAtFullCoverageBeforeItsReclaim` | Left out two slices with no enhanced reply. | The old test was wrong, since one routine toss was its whole margin (0.959 against 0.95). It now leaves out one. |
| `TestHarmAtFrontEndsIsCutAndWorkComesBack` | Its form with no governor went, and so did a floor of 2% on the work that is left. | The floor is back. Twelve starts left 8 to 15%, so that known issue is truly closed. |
| `TestThePromisesIntervalsHoldThePairedFigures` | A run with no interval was no longer a miss. | It is one again. Both quiet worlds pass. The busy VM is below. |
| governor, `response_test.go` | Deleted with the regression. | Nothing tested a start beside a slowdown that stays. `TestASlowdownThatStaysWithoutThePlansDoesNotKeepThemDown` now does, with the old limits, and passes. |

## Looser, and the product is worse

Each old assertion is now an expected failure, with a row in the known issues.

| Test | Before | Now | Expected failure |
|---|---|---|---|
| `TestAnAllowanceThatWasEarnedInVainIsLostWhenItRuns`, deleted | 352 attempts a second; limit 400 | 590 | `TestGrowthThatWasEarnedInVainIsLostWhenAPlanRuns` |
| `TestAVerdictOutlastsAFailoverAndAMove`, limit from 30 to 75 | 18 to 20 attempts a second | 57 to 65 | `TestAVerdictLeavesLittleHarm` |
| `TestAPlanThatTheLastReleaseSavedStartsAsANewOne`, measured sooner | At most 300 attempts in the fourth second | 592 | `TestAPlanThatTheLastReleaseHeldBackGrowsSlowly` |
| `TestAFleetTooQuietToJudgeHasNoQuietPeriodsAndIsNotLeftCut`, deleted | Uncut within 70 s | 173 s, from a real verdict | `TestAFleetThatFallsQuietIsNotLeftCut` |
| twin, `guard_test.go`, limits from 1 s to 2 s, and in three runs of four | Verdicts in 0.05 to 0.36 s; tried for 0.62 s in two hours | Up to 1.48 s; 1.05 s. The new model has noise, and the old had none. | `TestAHarmfulTwinIsStoppedWithinASecond` |
| The promise on a busy VM | At least 34 of 40 runs have an interval that holds | 12 | `TestThePromiseHasAnIntervalOnABusyVM` |
| `TestAStartTakesAFewSeconds` | At most 8 s | 9 s | Its author had made it one. |
| `TestHarmIsCut`, its row for a queue | Cut within 8 s | 9.8 s | `TestAQueueWithRoomForMostOfTheWorkIsCut`, by its author |

## Accepted

| Test | Change | Verdict |
|---|---|---|
| `TestBurstsThatOutbidTheLullDoNotPassTheSafeStart` | Excuses any one of eight bursts, not the first two of six. | As strict. Old and new code both let one through, of 838 to 871 attempts. |
| `TestLatencyBreaksBrieflyBesideANearlyFullStoreInThinTraffic` | Looks for its open bug on up to four seeds. | As strict. It keeps the bug listed, and no request may fail on any seed that it runs. |
| `TestAFirstBurstKeepsToWhatALullHasShown` | A longer lull. | The bug shows with either lull. |
| `TestAHiddenStoreIsRelievedInItsOwnCellAlone` | Accepts a cut with no endpoint. | As strict, since there is one endpoint. It caught a cut of every cell at f79b2620. |
| `TestHarmToOnlyTheSlowestFewPercentIsCut`, `TestASplitIsNotRefusedWhileItsOtherPoolIsIdle` | Were expected failures. | Stricter. |
| `TestTheTrialIsCheapAndCalmWhenLoadMoves`, `TestANoisyBaselineIsCutOnlyForHarm`, `TestAPlanThatHasNeverRunDoesNotGrow` | Measure the trial in place of the old guards. | The same worlds and limits. |
| Other tests of quiet periods, the allowance and the limiter, and of `EbbBaselineHarmed` | Deleted. | Their mechanisms are gone. The tests above have their symptoms, and the new alert has its own. A successor no longer reads 0.1's fleet-wide limit. |
| `TestThePromiseIsKeptBrokenOrNotYetKnown` | "Too early" is 1 s, not 10. | Stricter overall: it also checks intervals and holds. |
| twin, hosts that it does not harm | Under two verdicts an hour, in place of none in a minute. | As strict, on a harder model. Two cases went: delays by the sidecar alone, and a nearly idle baseline. |
| `TestAPausedClientCountsItsLateTimersUnlessTheTimeShowsAsStolen` | Checks both kinds of pause. | It follows a change that was meant. |
| The gate's three tests, `TestAFullPoolKeepsItsQueueShort`, `upliftest`, the quorum's and ledger's disks, the status page | New arguments, fields or set-up. | No limit moved. |
| The simulator's model | Its gates keep no core free, and it splits by stage. | It follows the product. A real gate under a CPU quota still keeps a core free, which the simulator now leaves out, in Ebb's favour. |

## Breaking the product

| Break | Tests that failed |
|---|---|
| Clients ignore the leader's schedule. | Seven of the eight changed tests in policy and services that were tried. `TestBurstsThatOutbidTheLullDoNotPassTheSafeStart` passed, so it does not test the trial's start. |
| A successor does not restore a plan's level. | `TestAVerdictOutlastsAFailoverAndAMove` and `TestEveryFieldOfAPlansBelongingsIsCarried`, both that were tried. |

After this review, `TestHarmThatReachesTheEndOfASliceIsNotMissed` failed in CI. It took a promise with no interval yet for one whose upper end was 0, and by the coin's chance 7 runs of 24 have none at 2 minutes. It now waits for the first interval and judges that as before, and still fails at any "kept". All 24 pass. No second model checked that change.
`TestThePromiseIsNotYetKnownAndThenKept` likewise expected no median yet, and 2 runs of 10 had one. It now expects only that p99 has none.

The leader's coin is not seeded on virtual time, so about 15 rounds of `internal/e2e` were run, and three more tests failed once each. These changes are looser, and no second model checked them:

- `TestPlansThatHaveTimeAreServedWhateverTheirCost` served 89.7% where it needs 90. It now leaves out throttled requests, as it did held-out ones. That the coin was the cause is likely, and not shown.
- `TestOnePlansConfigurationStopsNoOtherService` looks for a served plan over 1.5 s, and not 0.5.
- `TestABrokenPromiseIsShownUntilAnOperatorActs` is a known bug if only the interval shows the break in time.

Seeding that coin, and the slice at which a bubble starts, would let the stricter forms return.
