# Saying where the harvest goes

## The problem

A report said 0.42, and listed the SDK's reasons by count. Most refusals are `low_value`, and rightly, so counts do not say what is lost. A prototype had priced the losses, for the simulator only and with a copy of the oracle.

## Losses

The oracle already finds prices that prove its optimum: that is what every limit is worth, plus each request's best gain. So the missing value is exactly each limit's unused part at its price, plus each request's best gain less the one that it got.
The oracle now gives those prices out, and nothing else in it changed.

The prototype solved a second program on the CPU that simulated hosts really have, with the simulator's constants. Real runs have no such constants. So a resource's unused time is split by the processes' CPU clocks instead: what the control uses beyond its declared work is `machine`, and what the treated half uses on top is `calls`.

`other` is the remainder, and was 0.001 to 0.003 in the simulated `many-cores` and `mass-reclaim`. A test holds it to 0.0001 where nothing was delivered.

The weakness is that a guard's cost is spread out. On `stolen-fleet`, `request_starved` was 0.27, and most of the 0.29 of idle shards and replicas had the same cause.

## Idle while refusing

The raw files have extra work by host, but not baseline's calls, and logging those would slow baseline. So the checker lays baseline's declared work over each cell's pools in bins of an eighth of a request, and lets what does not fit wait.

| Definition | `many-cores` | `mass-reclaim` | `stolen-fleet` |
|---|---|---|---|
| Each request alone | 52% | 17.5% | 71% |
| No idle time used twice | 12% | 5.1% | 20% |

These are single simulated pairs, with the costs of 0.5. One idle core makes every request of that moment count, so the first figure nears the share of all refusals in a large pool. It is the one that the lab's contract asks for. The second says what could be won, and both are reported.

A first version asked for 0.9 of a core at full speed. A one-core host never has that once its overheads are taken off, so `mass-reclaim` showed 3.7%. Idle time is now counted in the pool's own cores.
The other two columns are from before that change.

## Added cores

Servers and sidecars count whole. Front ends and hosts count by what they use beyond the control, which itself has an idle SDK and gates, so that upkeep is left out. A front end's figure includes the plan's own merging, which cannot be told apart.
