# Which p99 the cutoff comes from

This was the first design. [The present one](falling-tail.md) keeps only its treatment of groups.

## The problem

The cutoff must be under baseline's *present* p99, and every millisecond further under it loses plans. The least p99 over the last minute is safe against a slow spell. But the least of many noisy
estimates is biased low, and a window long enough to be precise is slow to see a p99 that falls, as when Ebb starts under overload.

## Options

`go test -v ./internal/control/policy -run Cutoff`: independent lognormal times at 1,500 requests/s, one seed. Figures are the cutoff over the true p99; with no noise it would be 0.88.

| Option | Settled | After p99 falls from 200 to 60 ms |
|---|---|---|
| Least over windows of 750 requests | 0.79 | not measured |
| Least over windows of 4,500 | about as below | 2.8 after 1 s, and still 2.2 after 2.5 s |
| **Windows of 4,500, remembered; shorter ones as upper bounds, not remembered** | 0.84 | at most 0.93 from 1 s on |

A short window counts at 1.5 standard errors above its estimate, so it only wins when p99 has really fallen, and its noise is forgotten half a second later.
Real latencies come in bursts, so their noise is larger than here, and so is the gain from long windows.

## Groups

A shard or a client can be faster than the fleet, and is judged against its own p99. A latency sketch per shard would be most of a relay's report at 480 shards. Instead each group counts
how often baseline passes five shares of the cutoff, and takes the longest that it does not clearly pass less than once in a hundred. A shard with a p99 of 35 ms, among others at 60 ms, got 33 ms.
The same counts give each shard's share of traffic for its price.
