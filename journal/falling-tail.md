# The promise broke when baseline suddenly got faster

## The problem

No shipped scenario lets the cutoff settle on a slow system and then speeds that system up. We wrote two that do, in `bench/scenarios`:
`overload-ends` and `sudden-lull`. Both broke the latency gate. For 1.75 s after the change, replies were still held towards the old cutoff,
and the gate allows only about 0.4% of a 5 s window beyond what the control itself has.

## Options

Simulated, three pairs. The figure is the share of requests over the limit in the worst window; over 1% is not a pass. Each row adds to the one before.

| Option | `overload-ends` | `sudden-lull` | Harvest at steady peak |
|---|---|---|---|
| Short windows of p99, at the leader | 3.38% | 1.36% | 0.605 |
| A plan waits for its first core at most 1.5 times its cost | 2.29% | 1.52% | 0.600 |
| Each client cuts its cutoff when its last four baselines are quick | 1.22 to 1.47% | holds | 0.597 to 0.607 |
| Plans pace themselves by their cost, bookings queue less deep, and the leader watches the median | 1.11% | holds | 0.595 |
| **The leader watches the 85th percentile instead, and clients compare with the plain median** | holds, with two seeds | holds | 0.596 to 0.599 |

The price is under 0.01 of harvest. The margin is thin: a sharper fall from a worse overload could still break a window.

## Wrong guesses

- That heavy tickets, waiting out a long cutoff, were the cause. They were a third of it. The rest was deep plans, which take what time they are given.
- That a client's 18 requests a second are useless. They are for a p99, but a fall of the median by half shows in four.
- That the median tracks the tail. With a few hosts overloaded, p99 can fall by far more than the median does.
