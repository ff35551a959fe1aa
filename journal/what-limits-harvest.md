# Why harvest stops near 0.62 at peak

## The problem

The queueing model promised 0.72 to 0.76, and the first real run gave 0.52. No single constant moved it by more than 0.03, so something else had to be binding.

## What a perfect allocator could do with what is really there

A linear program over 12,000 requests of `steady`, as a share of the oracle. The oracle has 5 replica cores and 1.6 spare feature cores.

| Knows | Oracle's capacity | 4.3 replica cores, no deep | and 0.6 feature cores | and 0.9, with a quarter of deep late |
|---|---|---|---|---|
| True values | 1.000 | 0.608 | 0.784 | 0.747 |
| Each plan's own hint | 0.885 | 0.565 | 0.695 | 0.674 |
| All three hints, pooled | 0.987 | 0.591 | 0.766 | 0.733 |

Two things followed. Pooling the hints was worth more than all the placement tuning together ([pooling-hints](pooling-hints.md)). And heavy alone, with
a well-chosen threshold, is worth over half of the oracle, so no design can reach twice a well-tuned peer in this scenario.

## Where the rest goes

| Loss | Evidence |
|---|---|
| The shard | Of 12,600 begun deep plans in a simulated run, 2,420 died waiting on the shard, and 700 on all other stages together. A shard is one core at 67% load. Its idle time in a 37 ms window averages 12 ms with a spread of 7, and a plan needs 4. Admitting more only trades finished plans for late ones: booking room from 0.55 to 1.3 gave 0.564 to 0.550, with waste from 5 to 14%. Ebb uses about 0.42 of the 1.6 cores. |
| The machine | With no extra work, hosts are 67% busy at a nominal 60%. Timer interrupts take 3% of a core on this VM, and Go's monitor thread, woken 1,300 times a second, another 2.7%. Spare CPU is thus a sixth less than the oracle's, and a replica's part costs 12% more than its burn. |
| The cutoff | It averages 0.77 to 0.85 of p99, where the oracle allows 1.10. Remembering only windows of 12,000 requests gained 0.01, and was dropped: they average over bursts, and a calm spell would then be judged against a burst's cutoff. |
| Measuring | Holdout and exploration cost about 0.015. |

## Not tried

- Giving the lab's hosts a longer timer slack, to quiet the monitor thread. It would help the figure and no user.
- A second host for each shard. That would give the booked stage a choice, but the lab's fleet is fixed.
- Resuming a handed-back part instead of starting it again.
