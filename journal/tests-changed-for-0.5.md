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
| `TestAGateThatWasGivenNoCPULeavesItToANeighborInAnotherCgroup`, and the same for a session | Narrower | They now unset `GOMAXPROCS`, and keep the limit of 0.15. Where it was set above 1, they also tested a gate with more threads than its one core. A test should not depend on its environment, but the commit does not show that this case was wrong to require. |
| `TestEveryFieldOfAPlansBelongingsIsCarried` | As strict for the old fields, but no longer of every field | It leaves out two new ones: a plan's `cuts`, and `cuts_across`. They take force on arrival, so they cannot be compared in place. The tests that it points to check that such a cut survives, and its victim, but not its limit, strikes or rest. |
| `test_a_plan_that_ignores_what_its_own_thread_or_loop_has_got_is_unfinished` | One case rightly replaced | That plan joined its thread and dropped the result, which Ebb cannot tell from using it. It is still served, as docs/guarantees.md says. Five cases must now pass, where two were expected to fail. |
| `TestServicesShareAPoolAndOnePlanOrZoneStopsAlone` | Rightly changed, and stricter | Asking only the zone's own gate [was the bug](bugs/bug-zone-stop-misses-borrowed-replicas.md). It now requires both gates, for a plan's stop too. |
| `TestAnImportDropsTheCutsThatCellsHaveMade` | Rightly replaced | It showed [a bug that is fixed](bugs/bug-import-drops-cells-cut.md). `TestTheLeaderKeepsTheCutsThatCellsHaveMade` requires the exact cut after an import, a failover, a move and a rollback. It reads the terms, where the old one read status. |
| `TestAZonesStopHearsFromTheGatesThatServeItsClientsElsewhere`, `test_a_read_on_a_plans_own_thread_gives_baseline_no_error_of_ebbs` | Stricter | They were expected to fail, and must now pass. The first requires the exact number of unheard gates. |
| `TestABackendThatIsFullBelowItsSlotsRefusesNoBaseline` | Stricter | Its skip for HTTP/1 had kept HTTP/2 from running. Each must now show the limit. |
| Six tests of `policy`, one of `gate` and one of `proxy` | As strict | The same conditions, through `knownbug.Shows`. One case of `TestQuietPeriodsJudgeABaselineWithTwoSpeeds` now skips where it passed, and still fails on a false alarm. |
| `TestWorkOfAnUnknownPlanHoldsUpEveryStopAndAWarmUpOnlyTheWhole`, `TestAStepOfKeepingSumsUpOnlyAFewBlocks` and the ledger's helper `unkept` | As strict | Only a signature changed. |
