# A library for backoff, and none for the cap's buckets

## The problem

Token buckets and doubling waits were written by hand, the waits in six places.

## Token buckets

`go test -C bench ./buckets -v -bench . -count 3`, on a busy 32-core AMD EPYC VM. The test draws as fast as it can for 100 s, at times that are up to 2 ms out of order, as they can be when callers read the clock before they take a lock.

| Design | Check and draw | Drawn, over the cap | Lines |
|---|---|---|---|
| **`lease.Buckets`** | 64 to 70 ns | At most 1 | 44 |
| `golang.org/x/time/rate`, plain | Not timed | 1.072 | |
| The same, wrapped | 358 to 415 ns | At most 1 | 31 |

The limiter sets its clock back when it is given an earlier time, and so refills twice. It also starts full, counts whole tokens where draws are fractions, and lends a nanosecond's worth.
The wrapper that undoes those saves 13 lines and is over five times as slow, so the bucket stays. The wrapper is in `bench/buckets`.

## Backoff

`github.com/cenkalti/backoff/v5` has no dependencies, and its `ExponentialBackOff` reads no clock and allocates nothing, so pure decisions can hold one. It gives the same waits as the code that it replaced, and none is on a hot path, so nothing was timed.
It now spaces a record's retries, a peer's redials and its two kinds of move between relays, and the growing patience of the operator's and the ledger's clients.

Its jitter cannot be seeded, so the route, which the simulator drives, turns that off and draws its own. Its `Retry` is not used: these loops move between servers, and two of them grow a time limit and not a pause.
