# Holding substitution back after a loss

## The problem

When replicas go, every request that wanted the heavy model has a second choice on the reserved hosts. If all take it at once, the stampede is back.
Freezing prices would prevent that, but the leader's next terms say that the pool is closed.

## The choice

For 1.5 s after a loss, a request picks its plan at the pool's former price, and runs baseline if it cannot afford that pick at the present one. Over the next 1.5 s more and more requests
pick at the present price. The client starts this hold itself, whether it hears first from the news or from the terms.

## Measured

`go test -v ./internal/control/policy -run 'MassReclaim|Reconnect'`, a closed loop with no network delay and gates that never queue, one seed, while the leader still repriced a loss at once.

| | Attempts on reserved hosts in the second after all replicas go, over those before |
|---|---|
| No hold | 1.08 |
| **Hold** | 0.73 |

The hold was expected to be what prevents the stampede. In this loop it is not: the leader reprices the reserved pools in the same terms that close the replicas, and that alone keeps
demand at capacity. The hold is kept for the cases that the loop leaves out, when the news arrives and no new terms do because the leader is dead or cut off. Its price was the dip
to 0.73, because the leader's prices already expected the substitution.

The ramp on a regained lease is similar. With it removed, attempts peaked at 1.05 of their level and not 1.02, because prices go on counting absent clients. It costs about a second of
harvest, and covers outages long enough for the leader to have forgotten them.

## Repricing a loss at once was a mistake

In the simulator, a 200 ms stall of the replicas cost up to a second of their work. The terms that closed the pool were pushed at once, and those that reopened it came with the next renewal.
Clients already cut along the demand curve when they get the news, and can undo that the moment the news changes. So the leader now waits 1 s before it prices a loss.
`ebb lab sim SCENARIO --pairs 2`, 25 hosts:

| The leader prices a loss | Harvest, mass-stall | Harvest, mass-reclaim | Deep attempts in the second after a reclaim, with and without notice |
|---|---|---|---|
| At once | 0.464 | 0.476 | 0.55, 0.53 |
| **After 1 s** | 0.485 | 0.476 | 0.98, 0.90 |

For that second the hold is now the only thing that prevents substitution.

## Ramps that remember

A ramp that restarts from zero would turn a 200 ms stall into a 2 s loss. So the level that a quantity may jump back to falls only at the pace at which it would rise.
A short dip is undone almost at once, and a long one is not. This was not measured on its own.

## The same requests make more calls

On many machines, extra calls to reserved hosts rose by 22 to 38% when the replicas went, although no request changed its plan. The simulator showed three causes, and 13% in all at 25 hosts.
Stages that may run on either pool all land on the reserved one. Bookings that `deep_heavy` held go to `deep`. And front ends that were short of CPU now get their bookings through in time.
So for the length of the hold, plans that are booked or have two pools are thinned by 30%, times the share of the replicas that was lost. A unit test that expected such a plan to be untouched now expects that.
