# Prices from a sample of offered requests

## The problem

The leader has to find a price for each pool, shard and cap such that clients, each deciding alone, ask for about what there is. A controller that
nudges prices by observed load has a second or more of lag in its loop, and prices that interact: a stage with two pools, a plan limited by a shard and by a cap.
Histograms of demand by value cannot show those interactions either, since a request's choice depends on all its plans at once.

## The choice

Clients report a weighted sample of the requests that they were *offered*. The leader runs the clients' own scoring function over it, and clears one price at a time by
bisection from the last solution. The feedback controller and the histograms were rejected by argument and not built.

With 480 shards there are under ten samples a shard. So every shard is given the whole sample's demand curve, scaled by its exactly counted share of traffic, and only five
levels of headroom are solved. This is wrong for a shard whose requests are worth more than the others'; its gate's auction has to absorb that.

## Measured

All figures are from the closed loop in `internal/control/policy` (`go test -v ./internal/control/policy`): real choosers and meters, 20 clients, 1,500 requests/s, gates that never queue, one seed.
They show what prices ask for, not harvest. Each alternative is the named constant or line changed, and the same test run again.

| Question | Option | Result |
|---|---|---|
| Identical requests, no hints: load over target | Values as they are (`dither` 0) | 1.36 to 1.40 |
| | **Values varied by ±4%** | 0.96 to 1.01 |
| Highest over lowest attempts, ten 2 s bins | 512 samples | 1.09 |
| | **4,096 samples** | 1.06 |
| A shard takes 62% of traffic, at three times the declared cost: load over target | **Five levels of headroom** | 0.92 to 1.03 on the four shards |

Without dither, demand is a step: all requests cross a price together, and no price admits some of them. The sample's size mattered less than expected.

## Counting the offered rate

After all clients were cut off for 8 s, attempts in each second after their return, over the level before:

| Rate taken as | 1 | 2 | 3 | 4 | 5 | 6 | 10 |
|---|---|---|---|---|---|---|---|
| Requests reported per second | 0.04 | 0.20 | 0.38 | 0.56 | 0.71 | 0.76 | 0.93 |
| Requests per client-second x clients | 0.02 | 0.20 | 0.31 | 0.40 | 0.77 | 0.99 | 1.00 |
| **The same, with late reports not counted as more clients** | 0.02 | 0.36 | 0.86 | 0.96 | 1.00 | 0.99 | 0.99 |

The guess was that the first would overshoot, as demand seems to vanish and prices fall to zero. It did the opposite: each client came back with 8 s of requests in one
report, which read as a surge. The second option, written to prevent the overshoot, had the same fault in its count of clients. Reports now say how much of their span is backlog.

## Should a refused attempt count as load?

It burns nothing, so at first it did not count where gates refused over half of a class. That was a feedback loop after all. In a simulated `steady`, refused deep attempts climbed from 150 to 390 a second
while about 85 finished throughout. Harvest from `ebb lab sim SCENARIO --pairs 2`, 25 hosts:

| Refused attempts | steady | off-peak | bottleneck-shift | mass-stall | mass-reclaim |
|---|---|---|---|---|---|
| Discounted | 0.549 | 0.529 | 0.398 | 0.485 | 0.476 |
| Discounted relative to the plan's other classes | 0.549 | 0.522 | 0.400 | 0.480 | 0.475 |
| Counted in full | 0.544 | 0.530 | 0.401 | 0.487 | 0.481 |

Harvest does not care, because the gates' auction picks the same winners. They now count in full, since each one costs a reserved host a ticket. The exception is a class that is refused seven times in eight,
which would otherwise hold capacity that it cannot use.

## Failover

A successor has no sample. Starting cold, attempts over its first 2 s were 0.30 of the level before, and it lost the budget raises of earlier ticks. Repeating the saved terms until it
has heard enough gave 0.96. The sample itself is not saved, since it refills in that time.

## Cost

On a 32-core AMD EPYC VM, with three plans and three pools, before version 0.1:

| What | One core calling | 32 cores calling, on each |
|---|---|---|
| Metering a request in the client | 51 to 52 ns | 280 to 460 ns |
| Metering a baseline call in the gate | 19 ns | 36 to 147 ns |
| One repricing in the leader, with 4 and 480 shards | 0.8 and 1.4 ms | |

Ranges are over three runs. For 32 cores, the benchmark's ns/op is multiplied by 32. [Speed](../docs/speed.md#what-a-request-pays) has the cost of deciding.

```
go test ./internal/control/meter ./internal/control/policy -run '^$' -bench . -cpu 1,32
```
