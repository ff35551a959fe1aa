# Telling harm from noise

## The problem

A pool's budget is halved when baseline is clearly slower with extra work than in the gates' quiet spells. The test runs every second, and a false alarm costs half the pool for a minute or more.
Quiet calls are few (2.5% of the time) and come 200 ms at a stretch from one queue, so they are far from independent.

## Options

`go test -v ./internal/control/policy -run HarmIsFound`: one-core queues at 60% load, one seed. The figures are numbers of cuts.

| Test | No harm: 4 hosts, 20 min | 16 hosts, 10 min | 300 hosts, 30 s | Twice as slow: 16 hosts, 60 s | 1.3 times: 300 hosts, 30 s |
|---|---|---|---|---|---|
| Calls taken as independent, 2 sigmas | 52 | 40 | 1 | 11 | 6 |
| The same, 3.5 sigmas | 5 | 7 | 0 | 10 | 6 |
| **Variance between 1 s batches, and at least 4 times that of independent calls; 3.5 sigmas** | 0 | 0 | 0 | 4 | 5 |

## The choice

The last. It takes about 15 s to see a doubling on 16 hosts, so at that size it cannot guard a 10% promise; the gates' own scheduling does. On hundreds of hosts it finds 30% within about 6 s.
For the same reason there is one test and one share per pool, not per shard: a shard alone has a quiet spell every 8 s.
Harm that is done outside the gates needs [another reference](quiet-periods.md).
