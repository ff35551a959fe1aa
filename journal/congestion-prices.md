# Pricing the work that a plan displaces

## The problem

Four simulated scenarios missed their harvest, and about a fifth of extra CPU was wasted. They still miss: this entry's gains are at low load, and in waste. Nothing here ran on real processes.

Unless a command is given, figures are from `bench/scenarios/tuning-*.yaml`: the treated half of four seeds, over one fixed value for each case's oracle. Each trial was a temporary edit, and those were not kept.
Most fix the hints' pooling weight and have no quiet periods, which takes a case's noise from about 0.01 to 0.003. Compare only within a table.

## The loss budget

| Cause removed | `peak` | `low` | `middeep` |
|---|---|---|---|
| Noisy hints, against a pooling weight of 0.75* | +0.023 | +0.018 | +0.022 |
| Of that, the weight being short of 1 | +0.008 | 0 | +0.009 |
| A cutoff a tenth longer, which is unsafe* | +0.008 | +0.001 | +0.021 |
| The holdout* | +0.008 | +0.016 | +0.007 |
| Exploration* | +0.006 | +0.006 | −0.001 |
| Gates' quiet periods | +0.002 | +0.004 | +0.006 |
| The 80% share | −0.001 | +0.002 | 0 |
| Too many requests choose `deep_heavy` (its value is cut by a quarter) | +0.002 | +0.029 | +0.001 |

\* With the guards on, and so noisier.

The cutoff is 0.74 of p99 at peak and 0.85 in the other two, and clients' trims take only 1 to 2% more off it. It was left alone, since [a window that spans a fall](a-window-that-spans-a-fall.md) needs that margin.
In `ebb lab sim all`, the governor never acted in `steady`, `deep-rich` or `mass-reclaim`. In `bottleneck-shift` it probed for 3 to 4 s in two pairs of three. Recovery after a reclaim was not measured.
The largest losses are still [the shard's timing and the cost of calls](what-limits-harvest.md), which were not measured again.

## Two defects

**Prices missed congestion.** At low load shards were free, and replicas cost 0.016 a millisecond. Yet replicas refused a fifth of heavy plans, which were worth 0.064 a millisecond. Five cores with a cutoff of 25 ms turn work away long before they are full.
A booked plan goes ahead of the queue, so it took their place for a quarter of its worth.
Now the dispatcher keeps, for each site and service, the share of orders lost and their typical worth. A booked plan must be worth what it would displace. Explored work is exempt.

**A job that waited only for another job was called stuck.** The gate counted that job as a baseline call, and so expected a whole busy period. At low load a first step went to 1.58 hosts, and now goes to 1.19.

| Change, with a pooling weight of 0.75 | `peak` | `low` | `middeep` | `both` | `norep` |
|---|---|---|---|---|---|
| None | 0.641 | 0.644 | 0.530 | 0.520 | 0.348 |
| Only: no needless copies | 0.640 | 0.652 | 0.534 | 0.525 | 0.351 |
| Only: congestion prices | 0.642 | 0.661 | 0.532 | 0.554 | 0.347 |
| Only: replicas overbooked by 30%, not 15% | 0.647 | 0.628 | 0.533 | 0.524 | 0.346 |
| **The first two** | 0.642 | 0.664 | 0.530 | 0.556 | 0.352 |
| All three | 0.646 | 0.660 | 0.534 | 0.560 | 0.351 |

`both` is divided by a round 1,500 a second, so only its ratios count.
More overbooking was dropped. It adds 0.001 in the mean and 1.5% to the median, and took `unseen-many-replicas` from 0.730 to 0.711. That scenario is therefore no longer unseen.

## On other scenarios

| `ebb lab sim ... --no-more-pairs` | Before | After |
|---|---|---|
| `all`, the mean | 0.603 | 0.606 |
| Its worst and best change: `steady`, `value-drift` | 0.640, 0.566 | 0.627, 0.632 |
| `steady deep-rich --seed 900 --pairs 8 --duration 60` | 0.628, 0.538 | 0.642, 0.536 |
| Their wasted CPU | 16.1%, 20.8% | 14.3%, 17.5% |
| Five `held-*` and four `unseen-*`, the mean | 0.640 | 0.653 |
| Their worst and best change: `held-wide-sizes`, `held-light-features` | 0.719, 0.635 | 0.705, 0.694 |
| `real-models wide-store --pairs 2` | 0.595, 0.472 | 0.596, 0.469 |
| The other fleets but `big-hosts`, `--hosts 75 --pairs 1`, latency ignored | 0.560 | 0.558 |
| Their worst change: `full-size-day` | 0.544 | 0.513 |

So `steady` moved both ways, and no gain at peak is shown.

Seventeen falls and faults from `bench/scenarios` hold. So do 300 new random schedules: 100 each on `steady`, `deep-rich` and `off-peak`, with `--hosts 12 --pairs 1` and seeds 15000000, 15010000 and 15020000.
Ten of the twelve kept schedules hold. `random-9400249` [times out as before](timeouts-on-an-overloaded-shard.md).

**`random-14050071` fails again**, with 7 slow requests of 585 in the run's last tenth of a second, against 5 just before this change. None of them had a plan, and no extra work had run for 8 s.
The simulator draws baseline's network delays from each node's one stream, so they differ between a pair's halves. **That was a wrong guess.** With `bench/patches/draws-by-call.patch`, the schedule passes when pairs are added one by one, but nine pairs still break it, by 6 of 585. The patch was not shipped.
In that last tenth of a second, which follows the healing of a cut of all clients, the median request is 1.7 to 2.5 ms slower than in the control, against 0 in the seconds before. So the clients' own messages at the heal are the next suspect.
One pair and three now hold, and nine have 9 of 585. `TestKeptSchedulesHoldAsACutHealsAtTheirEnd` is expected to fail. `random-13000056` holds with nine.

## What failed

Changes are in the mean of three or four cases.

| Tried | Change | Remark |
|---|---|---|
| Requests that win no plan stand by for replicas, at 0.6 of a higher price | +0.012 | It adds 3% to the median, and prices and tokens would have to allow for it. It is the only rule that gained 0.01 at peak. |
| The same for shards | +0.002 | |
| Booked plans count and pay double on replicas, overbooked by 35% | −0.002 | It gains 0.009 in three cases and loses 0.031 in `both`, which was written to check it. |
| Second choices are made 3 ms sooner | +0.006 | Nothing is left of it beside congestion prices. |
| Replicas' queue by deadline, leaning to value | +0.001 | |
| Finer reports of a shard's queue | +0.001 | |
| Five copies of a step | 0 | |
| A plan runs past the cutoff while baseline does | −0.001 | A rough prototype. |
| No moves to replicas | −0.013 | With the guards on. |
| Shards overbooked by 40%, with a congestion price of 0.35 and not 0.25 | Not alone | With replicas overbooked too, `deep-rich` fell to 0.529, and one of the eleven starts in `TestEveryStartOnBusyClientsKeepsP99` had a p99 of 1.101. |

## A lead

On eight seeds of `middeep`, pooling weights of 0.5, 0.75 and 1 gave 0.502, 0.518 and 0.529. The estimator starts at 0.5, and averaged 0.6 to 0.85 in four runs. So runs of a minute understate a settled fleet's harvest, and much of their noise is this one number.
Starting at 1 would fit the lab's hints, [and not all callers'](pooling-hints.md).
