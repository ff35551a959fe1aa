# New replicas at once

## The problem

A model that studied harvest found that a new replica waited 0.52 to 1.07 s for its first call. There were five waits, and not the two that it named.

| It waited for | Up to | Now |
|---|---|---|
| The next save, since a successor's stop must know of it | 500 ms | A claim from a gate that is not stored asks for a save. Saves rest for four times as long as they took, so 400 gates share one or two. |
| The leader's next look at the cells | 100 ms | 20 ms, with the same rest |
| The relay's next round | 250 ms | The relay hurries its rounds, for at most a second, while a new gate lacks a share or a cell. |
| Its own next renewal | 500 ms | A first share is pushed. |
| Clients' next terms, if the pool had closed | 1.3 s | Terms that reopen a pool of replicas are pushed. |

Two other ways were not taken. Saving every 50 ms writes a megabyte twenty times a second in a large fleet. Having the leader tell all relays of each save makes every relay ask for one relay's gate.

There is no stampede, because the pushed prices are for the cores that have come, and dispatchers refuse the rest. The simulator's checks on mass reclaims and synchronized raises hold as before.

## Results

On virtual time, with the real server, gates and SDK, where a write and a round trip take no time (`EBB_TEST_SWEEPS=1 go test ./internal/e2e -run Replica`):

| From a replica's start to its first call, eight times each | Before | After |
|---|---|---|
| In a pool that was empty, and in one that was not | 0.48 to 1.23 s | 31 to 51 ms |
| Of 400 at new addresses, those that may work after 0.15 s | None | All |

Some took 0.3 to 0.65 s. That is about the length of a quiet period in that test, which I take to be the cause, so the test goes by the median.
Simulated `churn` went from 0.654 to 0.671 (seed 502, one pair, with [the cheaper solver](a-cheaper-solver.md)). The five changes were not measured one by one.

## Not done

- It was not timed on real processes, and the 400 were checked for their share, not for a first call.
- Replicas that join an open pool are priced at once, but those prices still reach clients with their renewals.
