# Who gets a shard, and what else was tried for harvest

## The problem

Sorting a simulated run's requests by true value per unit of size showed where value was lost. Where deep lists are worth most, the top 2% of requests were worth 11.5 a unit against about 2.5 at the margin,
and 28% of them were turned away by their shard all the same. A shard took whoever came while it had room. Prices cannot mend that, since the room changes every millisecond.

## Options

Simulated treated runs of 55 s, three seeds each, on scenarios written for this: peak load, half load, deep worth most, and wide sizes. Figures are delivered value over the design before.
The value estimates were frozen, since with them two runs of one design differ by 2%; without, by 0.4%.

| Option | Peak | Half | Deep | Wide | Mean |
|---|---|---|---|---|---|
| Ask shards for twice as much (two seeds, estimates live) | 1.014 | 1.019 | 0.984 | 0.975 | 0.998 |
| A bid 1.3 times as high goes ahead of booked work | 0.992 | 0.991 | 1.030 | 1.001 | 1.004 |
| Room goes with the root of the plan's value; ask for 1.6 times as much | 0.994 | 0.985 | 1.020 | 1.003 | 1.000 |
| Room goes with the root of the *edge* | 0.995 | 0.996 | 1.001 | 1.003 | 0.999 |
| **The same, and ask for 1.6 times as much** | 1.006 | 0.995 | 1.034 | 1.006 | 1.010 |
| Both that and going ahead | 1.005 | 0.995 | 1.041 | 1.003 | 1.011 |

The edge is what a request would lose by taking its second choice. Neither half works alone: choosing needs more bids than there is room for, and more bids only dilute a shard that does not choose.
Bidding the plan's value is wrong, because a request that would do nearly as well on a replica then takes the shard from one that would get nothing. Going ahead was dropped: it kills work already begun, and wasted a quarter more CPU.

Asking for 1.3 times as much did as well as 1.6 once one bid could move the usual bid only so far (1.017 against 1.016, with estimates live and a scenario of very skewed values), and it costs the shard fewer messages.
Letting an empty shard take any bid looked obviously right, and was worse (1.013 against 1.018).

## The rest

| Change | Mean | Kept |
|---|---|---|
| Fewer parts for plans that meet no baseline | 1.004 | Yes |
| The cutoff from the mean of the calm windows, not the least alone | 1.006 | Yes |
| The cutoff at 0.95 of the low p99, not 0.9 | 1.022 | No |
| A third as much exploration | 1.006 | No: it is what finds a change of value |
| Three gates asked for a part, not four | 0.993 | No |
| Overbooking replicas by 1.05 or 1.3, not 1.15 | 0.989, 0.980 | No |
| Less patience, a shorter wait for the lead part or the booking, more bookings ahead | 0.993 to 1.001 | No |

The longer cutoff was the largest gain on offer, and a flat 7% credit on the least window was built to get it. The unit tests then showed the cutoff at 0.98 of the true p99 during a slow spell, against their limit of 0.92.
That margin is what carries the promise through a falling tail, so the credit went and the limit stayed.

Frames for one gate are now written together. The simulator does not see that; on the rig, front ends used 0.33 to 0.49 of a core at load 0.8, where a similar scenario had taken 0.36 to 0.66.

## What is left

At peak, an allocator with true values and the same CPU would deliver about 10% more, by a hand estimate from the same sorted run. It is spread thinly: deep plans that die on the shard (about 2.8%), the auction's blurred threshold (2.5%),
and holdouts, exploration and noisy hints (1.5% each). The remaining gap to the oracle is capacity that [cannot be reached](what-limits-harvest.md).
