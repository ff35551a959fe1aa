# Extra work that made baselines fail was never cut

**Found by** a tester, which is a model, as `failed-baselines-are-no-harm` and `timeouts-hide-overload-for-good`.

**How it showed.** A new plan pushed a store with no gate past its rate limit, and 40% of requests failed for good. After a step in load, a grown plan made every baseline time out, and went on starting 595 times a second while the leader saw no requests.

**Cause.** Clients reported only the requests whose baseline succeeded. Failures read as a fall in demand.

**Fix.** A failed request is reported as demand, with its attempt and without its time. While clearly more fail than usual, the leader bounds every plan's attempts (`policy/failures.go`), as [the policy](../../docs/policy.md#the-governor) says.
The bounds and the usual share are saved.

**Result.** In the tester's first script, 0.8% of requests failed from 40 to 100 s, all in one window. In the second, 29% failed in the 5 s after the step, and 15 in all in the 75 s after those. Both runs shared their cores, and had bounds that rose more quickly than they now do.

**Not built.** Counting a failure as a very slow baseline: the tests for harm look no further than p95. Cutting pools' shares: the second plan did its harm before it reached a gate, so it used next to no CPU.

**Tests.** `failures_test.go` in `internal/control/policy`, and `TestAFailedBaselineIsReportedWithoutItsTime` in `internal/client`. The simulator reports no failed baselines, so its runs say nothing of this.

**Cost.** A spell of failures of any cause, and behind the front a rise in answers that are not 2xx, leaves plans a third or less for 20 s, and they take 30 s or more to return.

**Left.** Only failures show that a limit has been passed, so some requests fail at each try, for about 2 s. `TestNoBaselineFailsBeforeAPlanIsHeldBack` is expected to fail.
Older SDKs report no failures. The test is on the whole fleet, and misses a rise of under 0.2% of its requests, or of under half the usual share.
A tester saw failures last 17 to 20 s where a plan spent a minute's quota, and once saw a rollback to another version drop the bound. Neither has a fix or a test of its own.
