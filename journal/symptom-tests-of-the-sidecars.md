# Which tests show the sidecars' old bugs

Two fixed bugs came back when the front was rewritten, because their tests were of a mechanism and not of the symptom.
So a model listed the files in `bugs/` that speak of the front, the proxy or the conduit, and checked by script that each test they name still exists.
These had lost theirs. The tests that remain were not each run against their old bug again.

| Bug | Its symptom is now shown, through sockets, by |
|---|---|
| [A hold kept a worker](bugs/bug-front-hold-keeps-backend-worker.md) | `TestHoldsKeepNoWorkerThatTheirCallersWouldHaveFreed` |
| [So did one on a reused connection](bugs/bug-reused-connection-hold-keeps-worker.md), and [a grown pool](bugs/bug-grown-pool-keeps-workers.md) | `TestAPoolThatHoldsHaveGrownNeedsNoMoreWorkers` (new) |
| [Holds made callers reconnect](bugs/bug-holds-make-callers-reconnect.md) | `TestHoldsCostAPoolThatDoesNotGrowNoConnection` (new) |
| [Reconnects slowed baseline](bugs/bug-slow-setup-reconnect-storm.md), and [a quicker route](bugs/bug-reconnects-slow-the-quicker-route.md) | `TestPlansRestWhenTheConnectionsThatHoldsAddAreSlowToSetUp` (new) |
| [A health check closed holds](bugs/bug-connection-each-second-closes-holds.md) | `TestAHealthCheckTakesNothingFromAHold` (new) |
| [Holds used up ports](bugs/bug-front-holds-use-up-ports.md) | `TestAConnectionThatAHoldGivesUpKeepsNoPort` (new) |
| [A held answer hid a close](bugs/bug-held-answer-hides-backend-close.md) | `TestABackendsCloseDuringAHoldFailsNoRequest` |
| [A silent close after a refusal](bugs/bug-front-widens-race-with-silent-close.md) | `TestARequestWithSideEffectsAvoidsAConnectionThatTheBackendMayBeClosing`, and `TestACallAvoidsTheConnectionOfARefusal` (new) |
| [Early bytes of an upgrade](bugs/bug-upgrade-holds-early-bytes.md), and [its first line](bugs/bug-upgraded-connection-held-for-a-line.md) | The tests in `upgrade_test.go` |
| [An answer over 4 MiB](bugs/bug-front-answer-over-grpc-default-limit.md) | `TestAPlansAnswerOverGRPCsDefaultLimitIsNotServed` (new) |
| [A large call ran after its caller left](bugs/bug-large-call-runs-after-caller-left.md) | `TestACallerThatLeavesAFullListenQueueIsDropped` (widened) |

The check found a third bug that had come back. After a refusal, only a request off the routes avoided the connection that the backend might be closing. Now every request does that a caller would not repeat by itself, which is all but `GET` and `HEAD`.

## The proxy's readiness

A second check looked for files whose tests open no socket. These had only tests against a stand-in for the backend. Each new one runs a proxy before an HTTP server, and was seen to fail with its fix cut out.

| Bug | Test in `internal/host/proxy` |
|---|---|
| [A hung first warm-up](bugs/bug-hung-warmup-never-ready.md) | `TestABackendThatDropsCallsWhileItLoadsGetsExtraWork` |
| [A restarted backend lost its slots](bugs/bug-restarted-backend-loses-slots.md) | `TestAReplicaThatDropsCallsAtItsSecondStartGetsExtraWorkAgain` |
| [Hung warm-ups kept baseline away](bugs/bug-keep-free-hung-warm-up-never-ready.md), and [after one baseline call](bugs/bug-one-baseline-call-never-ready.md) | `TestWarmUpsThatHangKeepNoBaselineAway` |
| [A warm-up stopped the probes](bugs/bug-proxy-warmup-stops-probes.md) | `TestAFailedHealthCheckIsSeenDuringAWarmUp` |
| A gap in the lease made [a broken](bugs/bug-lease-gap-makes-broken-replica-ready.md) or [a hung](bugs/bug-lease-gap-makes-hung-replica-ready.md) replica ready | `TestABackendThatFailsItsWarmUpsIsNotReadyOnceNoneCanRun`, which bars warm-ups by the local switch |
| [A resume undid SIGTERM](bugs/bug-proxy-resume-undoes-sigterm.md) | `TestAProxyThatIsLeavingIsNotResumed` |

## The last seven

These had tests of their logic alone. Each new one was seen to fail with its fix cut out.

| Bug | Test | What it runs |
|---|---|---|
| [A long outage](bugs/bug-long-outage-makes-hung-replica-ready.md), both fixes | `TestALongOutageLeavesNoHungReplicaReady` | A server that is paused for a minute, and two proxies, as processes |
| [A stop beside a hung call](bugs/bug-stop-leaves-hung-call-running.md) | `TestAStopWaitsForACallThatTheProxyHasTakenForHung` | A server, a proxy and `ebb stop --wait`, as processes |
| [A long token](bugs/bug-long-token-takes-head-past-nginx.md) | `TestLongNamesTakeNoHeadPastNginxsLimit` | A server, a proxy and a front, as processes |
| [A GOAWAY split from its answer](bugs/bug-tls-record-splits-goaway-from-answer.md) | `TestUnderTLSAGoAwayIsInTheRecordThatEndsTheAnswer` | A front, and a caller that reads a TLS record at a time |
| [One stall](bugs/bug-one-stall-ends-extra-work-for-long.md) | `TestExtraWorkIsSoonBackAfterOneStallOfTheBackend` | A proxy before an HTTP server |
| [Idle streams](bugs/bug-idle-streams-end-extra-work.md) | `TestIdleStreamsKeepNoCallBehindExtraWorkInABackendWithRoom` | The same |
| [Many plans](bugs/bug-many-plans-blind-the-proxy.md) | `TestAServerWithOneWorkerThatManyPlansShareIsNotCountedByItsSlots` | A gate with slots, as the proxy has, whose jobs come by a socket. Its server queues calls, and does not batch them. |

Two first drafts were wrong:

- The last one sent each burst at once, so its calls ran in another order than they were sent. The gate then showed 3 to 8 workers where there was one, with a single plan too. So a server that does not take its calls in order may not be learned.
- The stop's test failed 3 of 20 runs, all during one stall of the machine. The proxy's lease had ended, and the stop rightly said that it had not heard from it. The test now asks again then.
