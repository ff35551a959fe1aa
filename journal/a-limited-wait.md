# Telling the dispatcher of max_added_wait

With `max_added_wait`, a plan's real deadline is the end of baseline plus that wait, which nobody knows at the start. The dispatcher planned for the cutoff, so it worked on plans whose replies were about to leave.

These are simulated pairs of `steady` on 100 hosts, run as in [the race of admission](what-a-full-site-queues.md). Each entry is harvest, the median's ratio and the share of extra CPU that was wasted.

| Design | A wait of 5 ms | 10 ms |
|---|---|---|
| Not told | 0.594, 1.040, 25% | 0.644, 1.058, 20% |
| The cutoff is the median plus the wait | 0.525, 1.021, 29% | 0.598, 1.050, 22% |
| That time bounds only the wait for a first core | 0.582, 1.035, 24% | 0.638, 1.058, 20% |
| It counts only in admission to shards | 0.597, 1.037, 24% | 0.647, 1.058, 19% |
| It sets the number of parts | 0.608, 1.039, 23% | 0.648, 1.060, 20% |
| And a plan moves up its queues when its baseline ends | 0.604, 1.040, 23% | 0.647, 1.060, 19% |
| And its cutoff moves too, so it may be dropped or rescued | 0.609, 1.028, 21% | 0.658, 1.047, 16% |
| And parts and admission go by half the median | 0.622, 1.024, 19% | 0.659, 1.041, 16% |

The last was shipped without its change to admission, which gained 0.003 alone. Admission follows anyway, since it learns how often plans finish.
Guessing the deadline loses, because baseline's time varies threefold: a guess gives up the plans beside slow baselines, which are the easy ones.

It costs one more frame for each reply that is held under a limit. An older dispatcher ignores it.
On four-core hosts with a wait of 4 ms, 40% is still wasted, where 46% was. A plan there takes about as long as baseline and the wait together.

[The manual](../docs/harvest.md#the-median) has the curve.
