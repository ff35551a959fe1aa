# Holding substitution back after a loss

## The problem

When replicas go, every request that wanted the heavy model has a second choice on the reserved hosts. If all take it at once, the stampede is back.
Freezing prices would prevent that, but the leader's next terms arrive within milliseconds and say that the pool is closed.

## The choice

For 1.5 s after a loss, a request picks its plan at the pool's former price, and runs baseline if it cannot afford that pick at the present one. Over the next 1.5 s more and more requests
pick at the present price. The client starts this hold itself, whether it hears first from the news or from the terms.

## Measured

`go test -v ./internal/policy -run 'MassReclaim|Reconnect'`, a closed loop with no network delay and gates that never queue, one seed.

| | Attempts on reserved hosts in the second after all replicas go, over those before |
|---|---|
| No hold | 1.08 |
| **Hold** | 0.73 |

The hold was expected to be what prevents the stampede. In this loop it is not: the leader reprices the reserved pools in the same terms that close the replicas, and that alone keeps
demand at capacity. The hold is kept for the cases that the loop leaves out, when the news arrives and no new terms do because the leader is dead or cut off. Its price is the dip
to 0.73, because the leader's prices already expect the substitution.

The ramp on a regained lease is similar. With it removed, attempts peaked at 1.05 of their level and not 1.02, because prices go on counting absent clients. It costs about a second of
harvest, and covers outages long enough for the leader to have forgotten them.

## Ramps that remember

A ramp that restarts from zero would turn a 200 ms stall into a 2 s loss. So the level that a quantity may jump back to falls only at the pace at which it would rise.
A short dip is undone almost at once, and a long one is not. This was not measured on its own.
