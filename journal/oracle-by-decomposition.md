# Solving the oracle's linear program

## The problem

Harvest divides by the oracle's value, so an oracle that falls short flatters Ebb without anyone noticing. The program has a variable for each request and
way of running a plan: about 7,000 a second at 25 hosts and 900,000 at 3,000, for some 100 seconds a pair. It had to be fixed before any tuning, and checks had to take seconds.

## Options

Times are on a busy 32-core AMD EPYC VM, on one core (`go test ./lab/oracle -run '^$' -bench .`).

| Requests in the second | The whole program in gonum's simplex | Dantzig-Wolfe decomposition |
|---|---|---|
| 50 | 4.5 ms | 0.03 ms |
| 100 | 24 ms | 0.03 ms |
| 200 | 160 ms | 0.04 ms |
| 1,500 (25 hosts) | not run | 1.4 ms |
| 24,000 with 64 shards | not run | 51 ms |
| 180,000 (3,000 hosts) | not run | 146 ms |

- **The whole program** is the obvious one, and grows about sixfold for each doubling, since every request is a row. It stays as the tests' reference.
- **Prices alone**, searched until they stop moving, give an upper bound but no proof that it is tight, and no allocation. Checks need one, since they ask for
  harvest in part of a second or for one segment. Reading it off the prices fails where they tie, as they must when deep's light stage is split between two pools. Not built.
- **Decomposition** treats each shard's answer to a set of prices as one column of a small master program. The master's mix is feasible, the prices give a
  bound, and the loop stops when the two agree to 1 part in 10,000. The report uses the bound.

## The choice

Decomposition. It matches the reference on 60 random programs, and 19 cases worked out by hand cover the limits. It cost a 120-line simplex of our own, since gonum's gives no duals and cannot resume.

Where the definition allowed two readings, the oracle takes the one that makes it larger:

- A feature stage counts as split into parts even on a one-core shard, and the critical path uses the fastest live host.
- A host with notice is alive until it dies. One that misreplies or is cut off counts in full.
- A client that loses the control plane is left out only after the first 5 s.

## Wrong guesses

Column generation is known for swinging prices, so the first version drew each round's prices 60% of the way toward the best so far, on the guess that this would
halve the work. It gave 1.3 ms against 1.4, 130 against 146, and 40 against 51 with 64 shards, in one run each. With only three shared rows there is little to swing. It was removed.
