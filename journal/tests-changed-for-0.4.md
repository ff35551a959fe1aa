# Tests changed for 0.4

The reviewer was a model, and wrote none of the changes. It read every test that was changed or deleted between 54a4774 and 7c85d9e.
The rule: a test that is wrong, or whose mechanism is gone, is replaced by one as strict. A row marked *read* was judged from the code, and not run.
What was put back passed 10 runs of 10, and 10 more with the race detector. The seeded tests in `policy` ran three times, and once with it.

## With a cutoff for each cell

| Test or check | Change |
|---|---|
| `TestTheCellsCutoffFollowsItsOwnP99` | It demanded no cutoff after 1,000 requests, which was [the bug](a-cutoff-for-each-cell.md). It now demands a safe one after 150. |
| `TestANewDispatcherTakesOverFromItsClientsAndStopsNoPlan` | Every cell now has a cutoff at once, so it checks that the value is the predecessor's. |

## Weaker, and the old check fails

The first three have [since been worked on](bugs/bug-guards-lost-with-the-governor.md). The verdicts after *Now* are those of the model that made the fixes, and nobody else has checked them.

| Change | What the old check showed |
|---|---|
| The tests of harm at front ends switch the governor off (`ungoverned` in `guarded`) | **A false alarm is hidden.** With the governor on, the harmless `ramp` of `TestQuietPeriodsAreCheapAndCalmWhenLoadMoves` is cut for 21 of 120 s. Attempts average about 260 a second, against 660 at 54a4774. If the ramp begins only after 40 s, they fall from about 810 to 660. *Now partly fixed.* That test runs with the governor on, with its old limits. From 20 s to 120 s attempts are 612, against 258 before and 714 in 0.3. Probes still take 17 s of those 100: `TestAFleetThatSlowsByItselfIsNeverCut` is expected to fail. |
| `TestANeighborsBurstDelaysOnlyTheNextCut` was deleted | **Stolen time is cut later.** Its workload was given to the governor's test cell. A minute after a neighbor's burst, a lasting loss of 5% brings a cut after 8 s, where the limit was 4.5. When that loss ends and returns 10 s later, the cut takes 17 s, where the limit was 2. *Now fixed.* The test is back, in `governor`, with its workload and limits. |
| `TestACutAndTheUsualLossOutlastALeaderAndAnOutage` was deleted | A cut for stolen time does not outlast 12 s without word from the hosts. The usual loss does. A cell that moves forgets both, as the documents say. *Now fixed for an outage:* `TestACutAndTheUsualLossOutlastAnOutage` has the old workload and limits, and a test in `dispatch` has only replicas answer. A cell that moves still forgets. |
| `TestHarmAtFrontEndsIsCutAndWorkComesBack`, also without the governor | With it, the plan rests at no attempts, and the test wants at least 2%. That is the safe side, and documented. |
| `TestBytesAheadOfAnUpgradesAnswerWaitForNothing` lost three inputs | All three fail: early bytes that look like an HTTP request wait for the backend's answer. A backend that reads them before it answers would hang. This is on purpose, so that no unread request reaches it. |

## Weaker, and put back

| What was lost | The test that checks it |
|---|---|
| Stalls and a baseline with two speeds, with the governor on | `TestTheGovernorAndTheLimiterTogetherCutOnlyForHarm` |
| Stolen time in the status | `TestStatusGivesTheTimeStolenFromReservedHosts` |
| A gate's stolen time brings a cut, and a replica's does not | `TestTimeStolenFromReservedHostsBringsAProbeOfTheirCell` |
| A steady or usual loss is left alone | `TestALossThatACutDoesNotEndIsLeftAlone`, `TestTheUsualLossOutlastsTheReservedHosts` |
| A request behind an upgrade, cut at every byte | `TestNoHeaderBehindADeclinedUpgradeIsSentWhereverItsRequestIsCut` |

## The rest

| Change | Verdict |
|---|---|
| The lab's gates | As strict. *Read.* No limit moved. Widened windows, other services and `broken_s` follow the lab's contract. |
| The oracle | As strict. The code of 54a4774 gives the 15 stored values too. |
| The real pair, the live audit, the digits example, the interleaved warm-up | Stricter. *Read.* Their excuses are gone. |
| Expected failures that became ordinary tests | Stricter. *Read.* |
| The other tests of stolen time, now in `governor` | As strict. A neighbor's heavy loss must leave 0.93 of the work: far above the old floors, but under the old aims of 0.95 and 1. |
| One squeezed host cuts every pool | Rightly gone with the fleet-wide scope. A host that is squeezed without extra work too now leaves its own cell 0.81 of its work. |
| The lull tests' checks of a plan's `Skip` | Rightly gone. No plan is skipped in a lull now. |
| Holds that close connections, rationed reconnects, redials | Rightly gone. One cost: a hold on a reused connection keeps a one-worker backend from its other clients, as that caller's idle connection would. |
| HTTP/1 byte for byte through the front | Rightly gone. *Read.* `TestAnHTTP1MessageKeepsItsMeaning` has exact bytes for the new form, and the proxy keeps every old case. |
| Groups that grow or shrink, strayed pilots, guessing a cluster from its addresses | Rightly gone. *Read.* Refusals, ids and imports are tested instead, and the tests that still apply were moved. |
| Support for programs older than 0.3 | Rightly gone. *Read.* Their refusal is tested. |
| Foreign tokens, bad entries in a batch, exports, cell sizes, a read error in a salvage, new signatures | As strict, for the new behavior. *Read.* |

## Outside cases that no longer run as written

| Case | The project's test | Verdict |
|---|---|---|
| `bootstrap-founds-second-group` | `TestBootstrapFoundsNoSecondGroupOnAWipedMemberWhoseListNamesNobodyElse` | As strict. *Read.* |
| `rollback-forgets-cost` | `TestAVersionsCostOutlastsItsPlaceInTheConfiguration`, unchanged | As strict. The case's 64 slots now cost one core, so it finds too little cost to judge. At 64 times the price it passes: 20.28 before the rollback, and 21.47 after. |
| `upgrade-order-not-kept` | `TestKubernetesUpgradesOneRoleAndWaitsForAMemberThatIsDown` | Stricter. *Read.* |
| `front-mixes-one-feed` | The script `feed` in `TestEveryClientConforms` | As strict for the clients. *Read.* **The front still decides for each call**, as its guide says. |
| `pod-sees-whole-node` | `TestAPodReadsTheStolenTimeThatAVMWould`, `TestAPodIsSqueezedWhenAVMWouldBe` | As strict. *Read.* |
| `yield-across-groups` | `TestAGateThatWasGivenNoCPULeavesItToANeighborInAnotherCgroup` | It needs root, so CI skips it. Its new twin, `TestAGateThatWasGivenNoCPULeavesItToANeighborInAnotherSession`, does not. The gate gives way after about 1.5 s, and then takes about 5%. |
| `dispatcher-ignores-zone` | `TestACellsClientsAgreeOnADispatcherInItsZone` | Stricter, where zones are stated. *Read.* |

## The clients and the front

Nobody but their author has checked these.

| Was | Is | Why |
|---|---|---|
| Java's `testAPlanThatStopsWaitingFailsEvenIfTheAnswerComesBeforeItsEnd` | `testAStepCanOnlyBeJoined`, `testAStepThatIsNotJoinedIsUnfinishedEvenIfItsAnswerCameInTime` | Its eight ways of giving up no longer compile. The other Java plans became blocking code, with the same checks. |
| `TestAHoldBringsNoRequestNearAnIdleTimeout` reused a held connection after 4.5 s | It must not | That reuse was the bug. Two new rows keep the reuse after 0.9 s, and with no hold. |

## Turns through the agent

Nobody but their author has checked these. `TestOnlyAWholePlanIsServed` now awaits the answer to each read. Python's hand-played agent gives turns, and its asyncio tests use `ebb.aio.read`. Their checks are the same.

## Value and records

The model that made these changes wrote these rows.

| Change | Why |
|---|---|
| `testdata/kept-0.4.json` was made again | The estimate has [another baseline](least-width.md). The backup is unchanged, and with the former baseline the new reader gave the former file's numbers. |
| `drain` in internal/control/peer waits as long as the pace says, and not always 20 ms | Fast turns now come sooner. No limit moved. |

## Found weaker by a model that did not write them

| Test | Change |
|---|---|
| `ledger/testdata/kept-0.4.json` | It was regenerated for a new estimator, so it does not show that the old figures survive. Its backup is unchanged. |
| Java's conformance case `failed` | The plan threw, where it had returned null. It returns null again, which Java had begun to serve, and `ClientTest` covers both. |
| Go's conformance case `impatient` | It cancelled its call by a timer, and passed if that was slow. Now it gives up once the gate has the call, which then succeeds. |

`TestAWrongCutForMildTroubleIsOverIn45Seconds` is new, and its author dropped its case of failing baselines.

`TestACapBindsAPlanThatCallsNoGate` waited for one caller of 17 to be capped, and failed once while 134 replies of the others were. It now waits for any. Its load and limits are unchanged. Both tests are judged below.

## From 5732fd21 to 054ba886

The reviewer was a model, and wrote none of these changes. Where in doubt, it broke a copy of the product. *Read* means judged from the code.

| Test or check | Verdict |
|---|---|
| `TestACapBindsAPlanThatCallsNoGate` | **Weaker, and nearly empty before.** A reply is capped before any plan runs, so it compared no times in 9 cases of 9, against 8 of 9 before c1910e6d. Both forms pass with a cap 1,000 times higher. It now takes 100 more runs, not 20. The product passes 18 of 18, and a cap 1.5 times higher fails 9 of 9. |
| `TestAWrongCutForMildTroubleIsOverIn45Seconds` | **Weaker, and the old check fails.** It is an older test renamed, less its case of failing baselines. There the plans take 88 to 225 s to return in full, not 45. That is [a chosen trade](wrong-convictions.md). |
| `TestAPythonPlanLeavesBaselineItsInterpreter` | **Weaker at f503968a, and put back.** With 5 ms of overhead on a fifth of requests it gave 1.00, where the old form gave 1.43. Its median of three tries now fails that (1.48) and unrationed plans (1.35). It still misses rare, random delays. |
| `TestAReplicaThatReadsNothingCostsNoRequestAndNoMemory` | As strict, without the background load. Both forms fail if sent frames are kept. Neither notices if the queues' byte limits are lifted. |
| Conformance cases `impatient` (Go) and `failed` (Java) | Stricter. The first fails if a cancelled call counts as done. The second was *read*. |
| Python's test of idle queue workers | Rightly gone. The rule that it tested served a plan that had timed out halfway. Its replacement is stricter. |
| The two tests of a cell's cutoff, the widths with no hints, the backlog of half a million, a copied folder | Stricter. *Read.* |
| Wrong callers, a repeated change, a 404's metrics, a release's export, the end of a zone's loan | As strict on answers. *Read.* They now wait for a connection, a leader or a count, so they allow more time. |
| `TestStoppedCLosesEverythingWithoutTheFloor`, and new signatures in `policy`, `ledger`, `link`, `proxy` and `client` | As strict. *Read.* No limit moved. |
| `.ci/run` | Every package still runs with and without the race detector. *Read.* Fewer tests run at once, so chance overload is tried less. |

Since then, the tests of `internal/client/cores` use at most four cores, with the same checks. Under the race detector they once spun on 32 for two minutes. Nobody reviewed that.

## From 491f93ee to e80693b9

The reviewer was a model, and wrote none of these changes. *Read* means judged from the code.

| Test or check | Verdict |
|---|---|
| `Verdict.Add`, `Trial.Repeat` | As strict. *Read.* They give the old results for a symmetric interval, and now check both ends of any other. |
| `ledger/testdata/kept-0.4.json` | As strict. Only four ends of intervals changed. The estimates, the counts and the backup did not. |
| `TestAGroupIsCreatedOnlyUnderTheIDThatAllWereTold`, and helpers that now pass an id | Stricter. *Read.* Both old refusals remain, with two more. The helpers pass an id to commands with several addresses only where the servers were given one. |
| `TestLateNoticesMakeNoReportReadTheirHourAgain` | Stricter. It was an expected failure, and keeps its load and limit. It fails if the hour is made again. |
| `TestAReportFromAnySecondReadsNoRecord`, `finelyTallied` | Stricter, and it fails without the index. **It shows less than its name says:** rows copied into the index are [read, but not counted](index-of-seconds.md). |
| `BenchmarkAdvice`, and the tests of advice, capacity, batching and dispatch | As strict. *Read.* Cases were added, and no seed or limit moved. |
| `slowtest.Seeds`, and the new sweep marks | `.ci/run` still runs every test and seed. *Read.* **Plain `go test` is weaker:** it now skips `TestStoppedC`, `TestSlicesNeverExceedTheCap` and all of `TestGroupsOfEverySizeThatEarlierVersionsMadeOpenWhole`, among others. |
| The rig's store, with one polling thread | Closer to the lab's contract, but not exact. Two tries sent it 400 calls of 3 ms in bursts, and abandoned each after 2 ms. It ran 388 and 400, with 10 and 2 out of order. With two threads it ran 312 and 325, with 18 and 19. No gate moved. **It [uses less of its core](a-store-with-one-thread.md)**, so harvests from before and after do not compare. |

One gap: `TestIndexesSayWhatAScanDoes` passes at its default seeds if `readPart` adds the sums of the second after a report's end. A scratch test that ended a report among busy seconds caught that, and the product passed it.
It is now `TestAPeriodOfBusySecondsEndsExactly`.

Two changes came later:

- 121 more tests are behind `slowtest.Sweep`, for [the time on two cores](test-time-on-two-cores.md). That makes 314 of about 1,670. CI runs them as before.
- `TestExtraWorkStaysInItsZoneAndOutlivesTheZonesRelay` failed in 2 of 300 runs on busy cores. It kept only a relay's last event about a gate, but a gate that moves is in two cells for a moment. It now counts the cells, and passed 600 of 600.
