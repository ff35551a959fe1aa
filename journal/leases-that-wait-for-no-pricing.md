# Leases that wait for no pricing

## The problem

In 0.5 a lease ended 4.5 s after the start of the last finished `Think`. One `Think` priced every service, then drew replica advice, under the lock that `ebb status` also took.
A model that tested the limits found that 32 services of 16 plans, on a quiet core, lost every lease for good: a round took 2 to 3 s. The same explained the lapse "after a heal" on a starved machine.

## What was built

A service works in *turns* (`services/turns.go`). A turn owns that service's policy and holds no lock. What concerns all services (portions, stores' needs, harm across services, the save) is worked out between turns, from what each last said.
The simulator calls `Think`, which takes the same turns one after another. Its harvest did not change in the third digit.

| Question | Options | Choice |
|---|---|---|
| How do stale terms end? | (a) The leader replaces them by empty ones once they are late, with no change on the wire. (b) Each grant says how long each service's terms last. | (b). With (a), a policy that hangs and then a leader that hangs leave terms in force for over 6 s, unless everybody's lease is shortened by the slowest service. Relays of 0.5 get that shorter lease. |
| Who runs turns? | (a) A goroutine for each service. (b) One worker for each core. (c) One fewer. | (c). (a) was not built: 150 runnable goroutines put every Raft message behind them. (b) was, and with all four cores busy the leader answered 33 renewals a second in place of 260, on a crowded machine. A turn gives up its place after 0.2 s, so a hung one holds none. |
| Who goes first? | Time waited over recent cost, with cost counted from 1 ms, or from 100 ms | 100 ms. From 1 ms, 650 to 2,300 of 130,000 peers had no lease in each step. My reading is that a turn costs more for having waited, so the busiest services waited ever longer. |
| A new configuration moves plans between services, which needs them all idle | Messages between services; wait | Wait 0.5 s, then restart a service that is still busy from its last save. That also gives operators a cure for a hang. |
| A limit on one plan is kept only by prices | Let the old terms run out; stop them | Stop them after 0.4 to 0.6 s, until the service has priced it. |

Advice works on a copy of the market, on a goroutine of its own, and rests for nine times as long as it worked. Status reads each service between two turns.

## Results

32 services of 16 plans with a controller on one core, for 30 s: in 0.5, 57 to 100% of requests had no lease from the tenth second on.

| | Worst window's share with no lease, after the first 10 s | Controller's core |
|---|---|---|
| Turns alone | Under 5%, but a lease fell to 0.2 s | 100% busy |
| With [the cheaper solver](a-cheaper-solver.md), while half of the machine's time was stolen | Under 5% | 50 to 70% |

With one service of 8 plans, and 20 busy loops on the controller's core, turns alone still left 14% of one window with no lease. With the cheaper solver no lease fell under 1.6 s. These are single runs, and in those with the cheaper solver the gates refused the plans' calls, for want of a new setting.
`go test ./internal/e2e -run Pricing` hangs and slows turns on virtual time.

## What went wrong

- A stop of one plan checks its name against `ebb status`, which left out the plans of a hung service. So the stop was refused just when it was needed. The test found it.
- I first let leases run from the majority alone. An old test wants gates' leases to end too when the whole policy is stuck, and it is right, so they also run from the last `Plan`.
- The first tests ran on many cores, and passed because there were workers to spare. On two they showed that a turn's cost left out the delay that the test added.

## What a tester found

A model that had not seen my reasons tried 150 services, of which only one was quick. Its tests are in `internal/e2e/leases_test.go`:
`EBB_TEST_SWEEPS=1 go test ./internal/e2e -run 'TestAQuickService|TestOnePlans|TestANewConfiguration'`.

| Found | Cause | Now |
|---|---|---|
| With turns of 30 ms, a limit on one plan stopped an unrelated service for 0.5 to 0.9 s, even when it was raised. | Any new scoped change counted as tighter, for everybody. | Each service's own *orders* are compared, by value (`services/orders.go`). A service whose orders have tightened also goes ahead of the others. |
| A hung service served a plan for 4.2 s after `mode: off`. | A configuration never counted as tighter. | A change to the service's own part does, unless it is on a short list of those that forbid nothing. So a field that is added later binds by default. |
| The quick service had no lease for 1.4 s in 12 beside 149 of 90 ms, and for 2.9 s beside 100 of 300 ms. | Turns under 100 ms were equals. And a cost is known only afterwards, so each service that had just become slow held a core for up to 0.2 s first. | The cheapest services, up to 1 s in all, go first once they have waited 1 s. After 1.5 to 2.5 s they start even if no core is free (`services/queue.go`). |
| It had none for 2.6 s when 100 hung services were started afresh. | Their successors began with no cost. | They begin with the highest. |

Counting every change of the configuration as tighter would have brought the first bug back, for each `ebb apply`. Counting costs from 1 ms again would have starved the busiest services, as above. So ordinary turns are as they were, and the new rules do nothing until a service has waited a second.

The tester priced on three cores. The tests now have one, as every bubble does, which is harder. They pass on both.
On one core, going first was not enough by itself: the quick service had no lease for 7.5 s in 12 (0.3 s beside turns of 30 ms), since all that are not yet known to be slow go first too. With overdue turns it never lacks one.

Overdue turns have a cost that virtual time cannot show. If most services become slow in the same second, their turns all run together once, and renewals and Raft share the cores with them until they end. Afterwards they are known to be dear, and wait.
So I made the turns compute, on real time, with the relay, gate and client in the leader's process on four threads. The machine was crowded, with over 40% of its time stolen in the pair that was measured.

| Slow turns | Overdue turns | No lease, in the first and second 12 s | No enhanced reply |
|---|---|---|---|
| 149 of 90 ms | Without | 5.1 s, 0 | 7.1 s, 1.4 s |
| 149 of 90 ms | With, the next run | 1.4 s, 0 | 8.7 s, 1.4 s |
| 149 of 90 ms | With, an earlier run | 4.3 s, 0 | 7.7 s, 9.9 s |
| 100 of 300 ms | With | 3.7 s, 0.1 s | 7.7 s, 9.9 s |
| 149 of 90 ms | With, free to use 14 cores | 0, 0 | 2.1 s, 0 |

So the onset is a known issue: `EBB_TEST_SWEEPS=1 EBB_TEST_REAL_TIME=1 go test ./internal/e2e -v -run FillTheCores`. The cure would be turns that can be paused, since Go gives goroutines no priorities.

## Not done

- A service whose terms have ended still makes its clients try other relays every few seconds, as a lost leader does.
- One service's pricing uses one core. A turn that loops for ever keeps that core until the process ends.
