# A request whose shard is busy gets a second choice

## The problem

On the first real run, 68% of deep attempts were refused, nearly all by the shard's booking. Those were among the most valuable requests,
and they got nothing, while the replicas served heavy to requests worth half as much. The refusal depends on the shard's queue in that
millisecond, so no price could have foreseen it.

## Options

Simulated, three scenarios of our own (peak, half load, deep worth most), two pairs each, before hints were pooled.

| Option | Peak | Half | Deep | Mean |
|---|---|---|---|---|
| A refused booking ends the request's extra work | 0.543 | 0.585 | 0.516 | 0.548 |
| The same, with its best overbooking | 0.560 | 0.583 | 0.537 | 0.560 |
| **Book first; if refused, decide again among plans on replicas** | 0.578 | 0.615 | 0.525 | 0.573 |

The first option is still what an explored request gets.

## What it took

Switching plans can spoil the experiment: a request assigned deep would carry heavy's uplift. So a held-out request books too, and gives
the booking up at once. Whichever arm is refused starts over with a fresh coin. Both arms of deep are then exactly the requests that could be booked.

The design forbids switching plans when a resource is lost, because heavy turning into deep is a stampede. This switch only goes the other
way, onto replicas, and before any work has begun. A refused booking is not counted as an attempt, since the plan's code never ran.

## Wrong guesses

- A back-of-envelope estimate promised 0.06, and the first sweep, with one pair, showed nothing at all. It nearly got the design thrown out. Two pairs showed 0.013 to 0.025.
- Letting bookings wait their turn by value, instead of refusing at once, was expected to matter. Waits from 3 to 30% of the time left all gave 0.557 to 0.567.
- Counting only the attempts that gates take up as load looked more exact. It ran away: refusals lowered the price, which brought more refusals (0.468 against 0.514).
- We then made the same mistake by another road. A booked plan that the serving hosts refused was counted like a refused booking, as if it had a second choice and
  used nothing. In a scenario written afterwards, where serving hosts bind and shards do not (`bench/scenarios/held-light-features.yaml`), their price fell to zero, 68% of requests
  attempted deep, and harvest was 0.239. Such a refusal now lowers the chance of finishing.
