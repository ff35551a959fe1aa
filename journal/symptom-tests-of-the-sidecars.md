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
