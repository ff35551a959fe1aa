# Refusing a plan while a host is idle

The rule is that a plan which would finish in time is not refused while a host that could run it is idle. [Costs](learning-costs.md) and [the cutoff](a-short-cutoff.md) decide what would finish. Two more heuristics broke the rule, and longer queues made a third change necessary.

## The wait of 1.7 times the cost

A burst was refused once its queue passed that wait, though the hosts would be idle long before the cutoff. The bound was there for a full pool, where a longer queue serves no more plans and only holds replies.

| `ebb lab sim NAME --pairs 3 --seed 11 --no-more-pairs --costs 0.5` | `steady` | `mass-reclaim` | `off-peak` | `thin-traffic` |
|---|---|---|---|---|
| Always bounded | 0.615 to 0.624 | 0.535 | 0.612 | 0.740 |
| Never bounded | 0.617 | | | |
| Bounded while the pool is over 85% used | 0.632 | 0.536 | 0.612 | 0.744 |

Those differences are within chance, as is the median's. The last was chosen because it keeps the rule by construction: if the bound leaves hosts idle, the pool is no longer full, and the bound goes.
Bursts of 16 calls of 20 ms, for two replicas and a cutoff of 200 ms, now all run (`TestABurstThatHasTimeWaitsForHostsThatWouldOtherwiseBeIdle`). On the roomy real service, this and the cutoff's changes together took the gain from 0.223 to 0.234, which later seeds did not confirm.

My first version also stopped a stage from moving to its other pool when its patience ran out, which a test caught. It still moves then. A step that would be rescued does not wait on, since a rescue takes a replica from another plan.
Replica advice still assumes the bound, so it is a little high for bursts.

## A relay's backoff

A gap of 2 s between plans shrank by an eighth for each order, which takes 16 s. It now halves each 0.5 s, but one order leaves at least 0.6 of it, and it takes 5.5 s. Leaving a half took 4.5 s, and let 1,000 thin clients build a queue of 253 ms, against 133 ms (`TestManyClientsKeepTheirLinksQueueShortAndItsUseHigh`).

## Long queues

Every baseline call made a gate look at all of its jobs. In a profile of `big-zone` that was about half of the simulator's time, and a real host would pay it too. A gate now looks at the jobs that have started and the next to start, and sweeps the rest each millisecond. A dispatcher finds a place in its queue by bisection, and looks through a long one only now and then.
A host of many cores still visits each running job at each event, which was 21% of that profile afterwards. Scoring the orders booked on a shard was 13%.

## Since

Fullness now goes by gates' idle cores: see [what a full site queues](what-a-full-site-queues.md).

A backoff's gap is now at most 128 times the gap between the plans that its client wants. Healing takes about eight gaps, so a client with 2,000 plans a second recovers in under a second (`TestABusyClientRecoversFromOverloadWithinASecond`). A thin client still takes up to 5.5 s, since it hears too seldom to learn more.
