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

## Not done

- A service whose terms have ended still makes its clients try other relays every few seconds, as a lost leader does.
- One service's pricing uses one core. A turn that loops for ever keeps that core until the process ends.
