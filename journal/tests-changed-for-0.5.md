# Tests of 0.4 that changed for 0.5

A reviewer, which is a model and wrote none of the changes, read each change to a test, fixture, scenario, checker or lint setting that 0.4 had, and the changes to the docs:
`git diff --diff-filter=MDR 8d8512fb bb8157ef`. The README and docs/guarantees.md had not changed by then, and later edits were not read. Verdicts come from reading, unless a run is given. New tests were read only as successors of old ones.

## Still weaker

| Test of 0.4 | What is no longer required |
|---|---|
| `TestAHoldClosesNothingAndLendsItsConnection` | It asserted lending, which [was a bug](bugs/bug-caller-gets-anothers-answer.md). But it also required that a request is served during a hold while the backend takes no new connection. With that setup, 0.4 served 3 of 3, and the first version with no lending reset 3 of 3. The front now dials again (`TestARequestThatAHoldMadeReconnectOutlastsAClosedListener`). If the listener stays closed the request fails, which is [an open bug](bugs/bug-hold-needs-connection-that-backend-refuses.md) with a test that is expected to fail. |

## Found weaker, and mended

| Test | The weaker version | Now |
|---|---|---|
| `TestABatchIsTheAgentsOnlyIfItsSenderHangsUp` | Its successor eased the outage from 20 s to 9 s, and required the loss at 20 s. | It is back unchanged, and the agent keeps trying. |
| `TestLatencyBreaksBrieflyBesideANearlyFullStoreInThinTraffic` | An inconclusive run passed for showing its open bug. | It requires `Broken` of the same scenario, and adds pairs until that is decided. |

## Rightly replaced

| Test | Why, and what follows it |
|---|---|
| `TestWhileDialsFailARequestWaitsForAWorkingConnection` | With no hold, it had a caller take another's connection. That caller fails directly too. `TestWhileDialsFailNoHoldKeepsAWorkingConnectionFromItsPool` follows it. |
| `TestARequestWithSideEffectsTakesNoConnectionThatAnotherCallerHasUsed`, `TestNeitherSideOfALoanHasBeenIdleForASecond` | They said when lending is allowed. `TestNoBackendConnectionCarriesTwoCallersRequests` allows none. |
| `TestAnHTTP1MessageKeepsItsMeaning`, for HTTP/1.0 | It required that the backend is not told of the caller's close. It still compares exact bytes. |
| `test_what_a_ledger_did_not_take_before_an_exit_goes_only_to_that_ledger_later` | It asserted [the stranded spool](bugs/bug-spool-stranded-after-import.md). Its successor has four endings, and requires that a deferred outcome is kept. That one lengthens the wait for the disk, but another old test still covers an exit with the shipped wait. |
| `TestEachCallIsPaidForAtTheRelayUnlessItsGateRefusesIt` | The refund was the bug. It now requires payment, and a second test uses the real quota. |
| `TestSlotsCountAsTheCoresBehindThem` | It required that cores above the slots cost nothing. |
| `TestEachNameCountsOnceForATokenOverHTTP` | It took a null or empty name for the unnamed outcome. It still checks that the first value stands. |
| `TestOnlyAGateThatSaysSoCountsAsStopped`, `TestAGateWorksOnlyWhileASuccessorWouldCountIt` | Forgetting a silent gate after 9 s was the bug. The second's virtual waits grew to 25 hours, to reach the same assertions. |
| `TestAnOrderListsShardsUpToTheLimits` | It had a hidden limit on names, and now has the stated 128 bytes. |
| `bench/cases/grown-pool-keeps-workers` | It now sets `allow_slower_p99`, with the same load and thresholds, since by default holds no longer grow a pool. In one run each, the new script passed with 710 enhanced replies. The old one had no timeout but could not test: 20 of 2,798 were enhanced, and it needs 100. That loss of coverage is a cost of bounding holds. |

## As strict as before

| Change | Where |
|---|---|
| Only a signature, a name or a helper | Tests of `gate`, `transport`, `agent`, `cores`, `front`, `leader`, `renew`, `services`, `window`, `capacity`, `proxy`, `quorum`, `ledger` and `lanewire`, the conformance drivers, Python's and Java's outcomes, and two benchmarks. `TestAHungCallIsHungUpOnWhereThereIsNoBaseline` has only a new name. |
| More inputs or assertions | A full listen queue, the end of an HTTP/2 hold, stalls, Redis's `play`, Python's `await_empty`, the layout's rules and Java's checkstyle. |
| Distinct tokens, in the same numbers, since repeats now collapse | Python's and Java's backlogs, and foreign tokens. |
| No plan in place of `Exclude`, which is now measured apart | Two tests of `policy`. |
| The same condition, through `knownbug.Shows` | `TestAZonesStopHearsFromTheGatesThatServeItsClientsElsewhere`. |
| The new `Admin/GetControls` is listed among the reads | The table of roles in `cmd/ebb`. |
| Clients follow the SDK's new rules | `lab/sim`. No scenario changed, nor anything in `lab/check` or `lab/audit`. |
| Steps were added | `.ci/run`. It no longer tests go-redis 9.17, which Ebb no longer supports. |

## Where the docs promise less than in 0.4

| Page | Change | Verdict |
|---|---|---|
| front | A baseline head just under 4 KiB has no token, and may have no label. | Weaker. It avoids a failed request, and `TestAHeadJustUnderNginxsLimitIsLabelled` is expected to fail. |
| policy | `allow_slower_p99` lifts the bounds on held replies, so requests can be shed. | What is left of a bug. `TestHoldsAreBoundedWhereP99MayRiseToo` is expected to fail. |
| sdk, stores, python-client, value | Work after `Do`, a large read that is tried again, a bare thread, a fill that threads share, and the bound of 5,120 cells. | What is left of bugs that 0.4 had too. Each has a test that is expected to fail. |
| gate, proxy | The gate does not yield while it encodes a message. Over HTTP/1 the first few refusals may hit baseline, and not only the first. | What is left of two fixed bugs. Neither has a new test that shows it. |
| sdk, python-client | Some correct plans now get baseline: after a redirect to another host, or a slower call beside others with timeouts. | Costs of fixes for purity. |
| stores, zones, clusters | go-redis must be 9.24.1. From 32 zones on, a zone's limit is 0% or 100%. An import cannot pass 1,024 keys. | Narrower limits, which are stated. |
| security | The front sends away a caller whose certificate has lapsed. | [The manual was wrong](bugs/bug-lapsed-certificate-ends-baseline.md). |

## Later changes

Another reviewer, which is a model and wrote none of them, read the changes to existing Go and Python tests in `git diff 40d23deb e9e96396`. It ran nothing.

| Test | Verdict | Why |
|---|---|---|
| `TestAGateThatWasGivenNoCPULeavesItToANeighborInAnotherCgroup`, and the same for a session | Narrower then, and since mended | They unset `GOMAXPROCS`, which hid [a bug](bugs/bug-gate-counts-cores-it-cannot-run-on.md). Both now set it to 8 on one core, with the same limit of 0.15. |
| `TestEveryFieldOfAPlansBelongingsIsCarried` | Narrower then, and since mended | It left out a plan's `cuts`, and `cuts_across`. The second field is gone, and whole cuts are now compared, on a version that is not configured. It has a rollback too, which must drop the governor's verdicts and nothing else. The configured version's cuts are still left to `cuts_test.go`, which now checks strikes too. |
| `test_a_plan_that_ignores_what_its_own_thread_or_loop_has_got_is_unfinished` | One case rightly replaced | That plan joined its thread and dropped the result, which Ebb cannot tell from using it. It is still served, as docs/guarantees.md says. Five cases must now pass, where two were expected to fail. |
| `TestServicesShareAPoolAndOnePlanOrZoneStopsAlone` | Rightly changed, and stricter | Asking only the zone's own gate [was the bug](bugs/bug-zone-stop-misses-borrowed-replicas.md). It now requires both gates, for a plan's stop too. |
| `TestAnImportDropsTheCutsThatCellsHaveMade` | Rightly replaced | It showed [a bug that is fixed](bugs/bug-import-drops-cells-cut.md). `TestTheLeaderKeepsTheCutsThatCellsHaveMade` requires the exact cut after an import, a failover, a move and a rollback. It reads the terms, where the old one read status. |
| `TestAZonesStopHearsFromTheGatesThatServeItsClientsElsewhere` | Stricter | It was expected to fail, and must now pass, with the exact number of unheard gates. |
| `test_a_read_on_a_plans_own_thread_gives_baseline_no_error_of_ebbs` | Stricter then, and expected to fail again | Its fix was undone, and [the bug is open](bugs/bug-threads-shared-read-fails-baseline.md). |
| `TestABackendThatIsFullBelowItsSlotsRefusesNoBaseline` | Stricter | Its skip for HTTP/1 had kept HTTP/2 from running. Each must now show the limit. |
| Six tests of `policy`, one of `gate` and one of `proxy` | As strict | The same conditions, through `knownbug.Shows`. One case of `TestQuietPeriodsJudgeABaselineWithTwoSpeeds` now skips where it passed, and still fails on a false alarm. |
| `TestWorkOfAnUnknownPlanHoldsUpEveryStopAndAWarmUpOnlyTheWhole`, `TestAStepOfKeepingSumsUpOnlyAFewBlocks` and the ledger's helper `unkept` | As strict | Only a signature changed. |

## The last changes

A third reviewer, which is a model and wrote none of them, read the changes to existing tests and cases in `git diff 447a4fc2 571a38d3`. It also judged two cases that replace a tester's, the exceptions in `lab/sim/kept_test.go`, and Python's test of p99. Verdicts come from reading, unless a run is given. Each run was made once, on four cores of a busy machine.

### Narrower

Each row is as it was found. [The next section](#the-mending) says how the marked ones stand now.

| Test | What is no longer required |
|---|---|
| `TestOneServicesGuardrailsFitInTheLedgersMemory` | **Since mended.** As an expected failure, it asked that a checkpoint's four copies fit in 400 MiB. It now passes by asking that one copy, summed from the sizes of its structures, fits in 150 MiB, though after six days and not an hour. It counts no checkpoint. A real node [takes about 1 GiB](bugs/bug-guardrails-overrun-ledgers-memory.md), and the manual's figure was raised to that. |
| `TestHoldsAreBoundedWhereP99MayRiseToo` | **Since mended.** As an expected failure, it asked that a crowded process starts no plan. `TestWhereP99MayRiseOnlyAFullProcessIsCrowded` requires that it does start one, unless it is full. The old name now passes in a queueing model, where 0.6% of requests may be refused. [What remains](bugs/bug-slower-p99-lifts-bound-on-holds.md) has two expected failures. |
| `TestARequestAheadOfAnUpgradesAnswerWaitsForNothing` | **Since mended in part.** As an expected failure, it asked that the bytes arrive within 100 ms. They now [wait a second](bugs/bug-request-ahead-of-an-upgrade-is-held.md). Its three successors set that wait to 1 ms, and the fixture otherwise sets an hour, so they never try the shipped one. They add `CONNECT` and forged headers. |
| `TestALedgerThatIsMadeAnewTakesItsOwnBackupsEstimates` | **Since mended.** Its last check is reversed. A young ledger had to keep its own proof of harm, and must now give it up for the backup's estimates, which [may acquit no plan](bugs/bug-ledger-restore-lifts-withdrawal.md). That protects a withdrawal that was made, but not a proof that no controller has yet acted on. |
| `TestTokensAreShortURLSafeAndExact` | The default token may have 168, 196 and 631 characters, where it had 96, 112 and 594. The old limits hold only for plain tokens. That is [a stated cost of encryption](bugs/bug-token-reveals-its-request.md). |
| The ledger's helper `bare.read` | **Since mended.** A scan had to give exactly the rows that the ledger counts. It may now give as many more as it says that it [added as notices](bugs/bug-restore-after-prune-loses-requests.md), so the helper cannot see it add too many. |
| `TestHandlersAndClientsActAsUnderNetHTTP` | Its full-duplex handler now reads the body first, so one that leaves it unread is no longer compared. The reason is fair: [net/http's own server panics there](bugs/bug-test-server-panics-on-unread-body.md). **Since mended.** |
| `bench/cases/holds-get-other-posts-refused` | **Since mended in part.** It sets `allow_slower_p99` and a cutoff of 450 ms, so it no longer tests default settings, and it has no control with `GET`. The load, the backend's limit and the thresholds are the tester's. It is as strict for its bug: at 8d8512fb it failed 534 of 12,000 calls. At 571a38d3 it failed none, and 3,806 were enhanced. |
| `bench/cases/one-pause-starves-agents-client` | **Since mended in part.** It sets `allow_slower_p99` and a cutoff of 340 ms, so it no longer tests default settings, under which the tester's case needed half of the replies enhanced. Its plan also calls over HTTP, where that one used gRPC. The load, the pause and the thresholds are the same. It is as strict for its bug: 60% were `starved` at 8d8512fb, where 30% may be, and none at 571a38d3. `bench/cases/check` runs neither case. |
| `TestOnlyADyingZonesWindowsThatContainItsCrashBreak` | **Since mended.** It was to excuse only the dying zone's windows that contain the crash. It also excuses the whole fleet's single seconds that do, and that was added [after six schedules failed there](latency-of-a-zone-that-dies.md), by 1.01 to 1.21%. Those seconds have no bound, so harm of any size in them passes unless another window shows it. The other zones' windows and the fleet's longer ones must hold. It stops at one pair if that holds, where the standard is three. |
| `TestTheKeptSchedulesKeepEveryPromise` | **Since mended.** It is new, and asks less than its name. It has the same exception for a zone's crash, and lets `random-9400249` fail 9% more requests than the control, of any kind. The guarantees allow that only for timeouts, and as the worst single run: the mean is 1.1%. So a lasting rise of several percent would pass. |

### Not narrower

| Test | Verdict | Why |
|---|---|---|
| `TestAPythonPlanLeavesBaselineItsInterpreter`, with `shared_interpreter.py` | Stricter than in 0.4 | [The median of three tries is gone](bugs/bug-python-p99-test-took-medians.md), and the limit is still 1.1. It leaves out only what its own busy loops overrun. Its p99 is about the fourth slowest of 390, where the form before the medians took nearly the slowest of 130. As always, it counts CPU time and sees no waiting. |
| `TestAWrongCutOfABusyCellIsOverIn45Seconds` | Stricter | It has its name and its "failing" case back. |
| `TestACopyOfAPrunedLedgerCountsAsManyRequests` | Stricter | It must now pass, with exact counts. Its records are a minute apart and were a second, so the old ones were run too: the source and its copy both count 54. |
| `TestARelayThatOftenStallsKeepsMuchOfItsWork`, `TestADistantRelayIsNotTakenForACrowdedOne`, `TestATokenRevealsNothingOfItsRequest`, `TestALedgerMadeAnewTakesANewerBackupsEstimatesAfterARestart`, `TestACutForAnotherServiceIsKeptWithItsVictim`, and Python's tests of queued jobs, executors, uWSGI's fork and a cluster's pipeline | Stricter | They were expected to fail, in whole or in part, and must now pass. The first has a real dispatcher, with the same stalls, seed and threshold. |
| `TestTheCodingOfALargeMessageYields` | Stricter | It must now pass, for work that shares its core with baseline. Other work has nothing to yield to. |
| `TestAReplicaWhoseWarmUpHungStaysUnreadyThroughALongOutage` | Split | It must pass for a replica with no baseline, and is still expected to fail for a shared backend. |
| Five tests of restores and copies, through `asRestored` | Rightly changed | They still compare whole estimates, but require that restored ones acquit no plan. |
| `TestAGateInACgroupFollowsItsRequestAndItsQuota`, `TestCoresFollowTheRuntimesLimitAndNotTheHost` | Rightly changed | A gate no longer counts more cores than it may run on. With six or more they ask the same. |
| The front's helper `awaitHolds` | Rightly changed | It waits for the plans too, since [the test had a race](bugs/bug-test-took-a-hold-for-a-plan.md). No assertion changed. |
| Python's tests of Redis and of servers, the rolling upgrade, groups of earlier versions, a stalled resume, the mixed fleet, the front's varied requests, bodies and heads, changed tokens and proofs of harm | Stricter | They have more inputs or assertions. Redis's `hkeys` gave way to `hmget` and `hgetall`. |
| Tests in `choose`, `client`, `governor`, `dispatch`, `quorum`, `ledger`, `uplift` and the root package | As strict | The same conditions, through `knownbug.Shows`. |
| The rest | As strict | Only a name, a signature or a helper changed, or new tests were added beside them. Tests that read a token now use the key, and those that fill a ledger in `cmd/ebb` still use plain tokens. `TestAReportFromAnySecondReadsNoBlock` has a more modest name, and the same assertion. |

## The mending

A fourth reviewer, which is a model and wrote none of them, read the changes to existing tests, cases, checkers and docs in `git diff 63306ff8 13f74dd4`. Every verdict on strictness comes only from reading. It ran no case, no replay of `lab/sim` and no Java, and took no fix out to see a test fail.

### The narrower rows

Six are mended, three in part, and two not.

| Test | Verdict | Why |
|---|---|---|
| Guardrails' memory | Mended | `TestACheckpointOfOneServicesGuardrailsFitsInTheLedgersMemory` again asks that four copies fit in 400 MiB, and is expected to fail. The manual has its old figure back. |
| Holds where p99 may rise | Mended | It is expected to fail while any request is refused, and fails outright over 0.2%. It asks for no harm, and no longer that a crowded process starts no plan. |
| A young ledger's proof | Mended | The proof must outlast the restore again, and the backup must still acquit no plan. |
| `bare.read` | Mended | It counts the owed notices from the stored rows, and requires exactly those. It shares the ledger's rule for which outcomes are fair. |
| A dying zone | Mended | The test that passed is gone. `TestADyingZoneKeepsItsLastWindows` is expected to fail, and fails outright over 1.5% in a crash or 1% elsewhere. It starts with three pairs, but with one for the two large scenarios. |
| The kept schedules | Mended | They start with three pairs, and no crash is excused. `random-9400249` is an expected failure of its own, which allows only timeouts, and 3% more. It stops at the first count of pairs within that, so a rise of a little more could pass. |
| A request ahead of an upgrade | In part | A test now tries the shipped wait. It requires that second, and nothing requires 100 ms. |
| `holds-get-other-posts-refused` | In part | It has `DEFAULTS=1` and the control with `GET`. With defaults it wants 20 enhanced replies and not 2,000, since [0.5 serves so few](bugs/bug-holds-get-other-posts-refused.md#with-default-settings). |
| `one-pause-starves-agents-client` | In part | It has `DEFAULTS=1` and gRPC, and now checks every reply. With defaults it wants a tenth enhanced, and not half. `bench/cases/check` still runs neither case. |
| Tokens' lengths, and the full-duplex handler | Not mended | Neither test changed. |

### Other changes

None is narrower.

| Test | Verdict | Why |
|---|---|---|
| `TestAStopWaitsForAProxysWarmUpCall` | Rightly changed | A stop may now end as unheard, but only if the proxy's lease may have run out. It is then started again, and must still name the call. A paused proxy was added. |
| Python's tests of giving up | Stricter | A task that gave up must now pass, in 16 forms. So must the wrapped job that was expected to fail, whose test now has work that Ebb never sees start. Three others hide their context deeper, so as to stay hidden. |
| `TestAReplicaThatReadsNothingCostsNoRequestAndNoMemory` | Stricter | Its old case is the same. The new one proves little on a slow machine, where the relay can hang up before the heap is read. |
| `TestHoursOf04ThatAreImportedByTwoWaysArePricedOnce`, `TestAWithdrawalThatIsImportedAheadOfItsLedgerOutlastsEarlierEstimates` | Stricter | They were expected to fail, and must now pass. |
| `TestNoRequestIsShedBeforeALimitIsFound`, `TestASpliceIsExactOrFails`, two tests of members' states, the backup's last line and Python's servers | Stricter | They have more inputs or assertions. |
| `lab/check`, `roomtest`, the cases' rig and the rest | As strict | Only a message, a helper or an option changed. |

| Page | Change | Verdict |
|---|---|---|
| security | Sending away a caller whose certificate has lapsed can fail HTTP/2 calls. | Weaker. It is listed with the drain's bug, and no test shows it for a certificate. |
| front, stores, python-client | A request can fail until two short idle closes are seen. A detached call that may have run is not sent again. Only some waits make a shared fill safe. | What is left of bugs. Each has a test that is expected to fail. |
| gate, replication, operations, python-client | A request under 1 CPU gives no extra work even with a limit. A rebuild needs clocks within 30 s. A stage with `or` is held to its smaller pool. `close()` can take 10 s, and redis-py must be 5.0.4. | Costs of fixes and narrower limits, which are stated. |
| README | It has five more known issues, and runs of a mass reclaim that broke a promise. | No promise changed. Each of the five has a test that is expected to fail, and each of the three that left has one that must pass. |

### New tests on crowded cores

The new quick Go tests passed ten runs under `-race` on two cores, but for two of `policy`, which only compute and were not finished. Python's new tests of flights, waits and backlogs passed eight runs, and that of the files' order was not run. None was found that asserts nothing.
`TestACellThatHasLostItsGatesIsExplained` passed five runs of five, and then **failed two of four** with four copies on those cores. It waits for the gates to be the first cause, and a guard or the pool stayed ahead of them.

### After that review

A tester, which is a model and wrote none of them, read the changes from 1b4cd417 to 4e497c98. The changes in the last column have had no review.

| Test | Verdict | Since |
|---|---|---|
| `TestALeaderWhoseLoopHangsNamesItsSuccessor` | Narrower: it allowed two leaders to be shown until its timeout. | As the tester advised, it waits until the successor is shown, and judges that one answer. |
| `TestALedgerThatIsRebuiltAcquitsNoPlanOnTheRecordsThatItHasLeft` | A little narrower: one estimate with no write was enough, at any try. | It needs ten in a row. |
| `TestACellThatHasLostItsGatesIsExplained` | It keeps its assertions, but runs only on quiet cores and without `-race`. | |
| `TestAPlansLimitHoldsOnTheShardsThatItFansOutTo` | It is expected to fail, since its fix was undone. | |
| The rest | As strict. | `test_a_plans_own_read_is_not_made_for_a_baseline_that_waits_for_its_job` is expected to fail, since [its fix was undone](bugs/bug-unwanted-plan-reads-on.md). |

## The bug round

A fifth reviewer, which is a model and wrote none of them, read the changed and new tests in `git diff 9b1c04e7 22160867` and in 5e54bde9, and the last column above. The first three rows are as it found them. The second and third have since been mended with its changes. Its change to `runOn` was undone, since a dispatcher rightly called a forwarded call late on a starved machine, and the test failed. So that helper is still narrower.

| Test | Verdict | Why |
|---|---|---|
| The helper `runOn` | A little narrower | It tries again after any forwarded call that "ended as late", and not only one that ran out of time. With `Forward` made to call three calls in four late at once, the test of handlers that hide a failure still passed. It fails again if the helper also asks for `DeadlineExceeded`. |
| `TestACallThatMeetsAnIdleCloseInTheConduitIsSentOnceOnANewConnection` | New, and fails by chance | It wants exactly four calls, but the conduit rightly counts a dial of over 50 ms as one. It failed 6 of 64 runs on crowded cores. Allowing one more for each step that took so long, it passed 549, and still saw calls that were counted twice. |
| `TestDrainingDeliversAnAnswerToACallerThatGoesOnSending` | Unchanged, with the same flaw | It waits for a count of exactly one, and failed when the dial was slowed on purpose. |
| `TestANodeThatAppliedAnImportAsVersion04LiftsNoWithdrawal` | Rightly replaced | It writes what 0.4 would, and fails with the fix taken out. The old one put back an earlier copy of the only ledger node, which is another fault, and is no longer tried. |
| `TestPlansThatAskForNoTurnLeaveAnIdleStoreOpen` | Rightly replaced | Its plans now say that they finished, as clients do. The old ones did not, and such plans are still refused. |
| `TestAReplicaThatRequestsUnderOneCPUHasTheCoresOfItsLimit` | Rightly replaced | It asks a gate with a lease, and wants the limit's cores only where no baseline is served, as the known issue said. |
| `TestManyCallersThatPauseAreNeverTakenForALimit` | Split | Its 64 callers must now pass in another test, with the same threshold. It is expected to fail with 32. |
| The two tests of detached reads, `TestACallSurvivesAnIdleCloseThatTheProxyHasYetToPassOn` and `TestARemotePlanIsToldOfItsDispatchersLease` | Stricter | They were expected to fail, and must now pass, with more cases. The reads also pass in their old form. |
| `TestHandlersAndClientsActAsUnderNetHTTP`, `TestAJobsWaitsAreNoPartOfASlice`, Python's servers, and Java's stopped plan | Stricter | An unread body is compared again, a server must end within a minute, and the others assert more. |
| `TestALongOutageLeavesNoHungReplicaReady`, the helper `isReadyAfterALongOutage` and the rest | As strict | Only their set-up changed. The first still leaves out each start that could have been excused. |
| The last column above | As strict as it says | The leader's test judges one answer, and the ledger's needs ten estimates. |

The other new Go tests passed at least six runs each on two crowded cores, under `-race` unless they only simulate. Python's passed nine, and Java's three. Those of `bench` and Python's test of names in bytes were only read. None asserts nothing.
