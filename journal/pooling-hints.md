# Pooling a request's hints, and not waiting for the tick

## The problem

A request's hints share a user factor, and each has noise of its own. Choosing the plan with the largest hint buys that noise. A correction `a x hint + b` cannot undo it, because it sees one hint at a time.

## Options

The peer hint is the plan's typical hint times the geometric mean of all the request's hints over their typical ones. Value is `a x hint + c x peer + b`.
Surplus per second from `go run -C bench ./estimators`; in "exact", what differs between hints is real value:

| Design | Hints are noisy | Hints are exact |
|---|---|---|
| Own hint only, never corrected | 427 | 732 |
| Own hint only, learned | 447 | 720 |
| Half and half, never corrected | 480 | 709 |
| **Half and half at first, then learned** | 494 | 714 |

The hedge gains 12% where it is right and costs 3% where it is wrong, from the first second. Learning the split takes minutes.

The typical hints come from the controller's sample of offered requests. The ledger sees mostly winners, whose hints erred high, so it could not supply them.
The token carries the step from hint to peer hint, at 1.5 bytes a record on disk.

Pooling at first applied everywhere. A test with independent hints then overbooked a shrunken pool by 35%, which showed the flaw: if hints do not move together, one says nothing of another.
They are now pooled only in segments where their correlation is over 0.3.

## Using estimates sooner

Pooling did not help `value-drift`, where most of the loss was the wait for the next 30 s tick. Harvest from `ebb lab sim` at 25 hosts; the drift figure is the mean of seeds 11, 21, 31 and 41, with 2 pairs each:

| Design | `steady` | `value-drift` |
|---|---|---|
| No pooling; estimates at ticks, withdrawal at once | 0.519 | 0.506 |
| Pooling | 0.559 | 0.497 |
| and a clear fall is used at once | 0.559 | 0.517 |
| and a clear rise too | 0.559 | 0.562 |
| **and every estimate, but a withdrawal lasts to the tick** | 0.565 | 0.588 |

The tick was there to keep the loop calm. But a value only reorders requests under prices that are solved again for the same supply, and the estimate is already shrunk.
`coverage_swing` in `steady` went from 0.064 to 0.072, and the worse overshoot in `synchronized-raise` from 1.058 to 1.065.
