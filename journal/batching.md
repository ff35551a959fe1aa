# Filling a model server's batches

**Problem.** A proxy counted a call's cost as the time for which it held a slot, which includes its wait and its whole batch. So costs grew with `--slots`, clients split plans that they took for slow, and the dispatcher
sent work into a queue that it could not see. `real-models` had 0.374, and other shapes of batch as little as 0.15.

## The loss budget

This is one simulated pair of `real-models`, with its own seed. A `heavy` request is 4 ms of work, and the oracle charges it 5.25 ms.

| | Oracle | Before | After |
|---|---|---|---|
| Calls to replicas for each request | 1 | 3.9 | 1.0 |
| Requests in a batch | 4 | 0.95 | 1.9 |
| `heavy` plans that were late, of those that ran | 0 | 20% | 3% |
| Harvest from `heavy` | 0.382 | 0.257 | 0.468 |
| From `deep` | 0.300 | 0.104 | 0.115 |
| From `deep_heavy` | 0.318 | 0.013 | 0.022 |
| In all | 1 | 0.374 | 0.605 |

The first guess, that batches were nearly empty, was wrong. They held 3.7 calls of 4, but those were quarters of requests. So each request paid a whole fixed cost, and four calls' overheads.

What is left is mostly the deep plans. They lose to one-core shards as in every scenario, and here their features must also go back to the front end between stages, which leaves no time for a batch.
Batches are half full. A full one takes 25 ms of the 40 or so that a request has left, and a free worker never waits for more.

## The design

A gate with slots and no baseline keeps the times of its last 256 calls or more. It tries each number of workers, and five guesses at how close the answers of one batch are. Each guess says when every batch began.
Least squares then gives a fixed cost, a cost for each call, and one for each unit of each stage. The guess with the least error wins, but only if it is clearly better than the present one, which at first is a worker for each slot.
A fit takes about 1 ms with 32 slots, once in 128 calls. The code is in `internal/host/capacity`.

The gate then announces its workers as its cores, and charges each call its share of a worker's time. So the leader needed no change. Scaling slot time would have spared the new announcement, but a cost would then still
have grown with `--slots`, and clients and dispatchers read a cost as a time. That was not built.

## Results in the simulator

One pair each. The other shapes are in `bench/batching/scenarios`. The simulator always gives twice the batch size, so the other columns come from a patched `lab/sim/gate.go`.

| Scenario: size, fixed ms, wait ms | Before | Slots of 1 batch | 2 | 4 |
|---|---|---|---|---|
| `real-models`: 4, 5, 1 | 0.374 | 0.591 | 0.605 | 0.598 |
| `gpu`: 16, 12, 3 | 0.149 | 0.438 | 0.441 | 0.446 |
| `nowait`: 8, 8, 0 | 0.205 | 0.520 | 0.532 | 0.548 |
| `pairs`: 2, 15, 2 | 0.191 | 0.461 | 0.427 | 0.448 |
| `cheap`: 8, 0.5, 1 | 0.231 | 0.559 | 0.555 | 0.545 |
| `longwait`: 4, 4, 10 | 0.408 | **0.440** | 0.539 | 0.540 |

Every verdict is a pass. `longwait` misses the aim of 10%: with slots for one batch, the next cannot wait out its 10 ms while this one runs.
Three pairs of `real-models` have 0.604, and 30 of 30 random schedules of faults keep every promise. With 10 hosts of four cores it went from 0.109 to 0.372, before the last two rules below.
`steady`, `deep-rich`, `mass-reclaim` and `off-peak` end the same number of requests in each way as before.

## Results on real processes

**`real-models` broke the latency promise.** The command was `ebb lab run real-models --duration 70`, with three pairs on a quiet machine of 32 cores. It was run once.

| | |
|---|---|
| Harvest, with latency ignored | 0.531: 0.530, 0.520 and 0.544 |
| Worst window | From 40 to 45 s, 177 of 11,892 baseline replies were over the limit. The first two pairs had 155 of them. |
| The first pair alone | Broken from 25 to 30 s. Its cores waited 14 s for their host, against under 1 s in the others. |
| The whole run | p99 was 1.013 times the control's, and the median 1.375. No request failed, and the other promises that were exercised held. |
| Costs | Front ends took 1.90 times their CPU. 15% of `heavy` plans were late, against 3% in the simulator, and 29% of extra CPU was wasted. |

The cause is not known. The front ends' load from 128 KB calls is the first suspect. There was no `--null` run, and no run of the old build, so neither the machine nor this design is cleared.
Two runs each of 10 timed hosts on four busy cores were too noisy to settle the lateness. Harvest was 0.549 and 0.096 as shipped, 0.544 and 0.345 with the relay on all its threads, and 0.416 and 0.587 with three tenths to spare in a batch.
In the better run of each, 10%, 7% and 5% of `heavy` plans were late.
The simulator gives the real harvest and lateness, but not the broken window, if a batch's answers wait 3 ms behind the next batch (`bench/patches/batch-answers-wait.patch`). The fit has no term for that.
A quarter to spare in each batch then gains 0.02 on two seeds, but without that wait it loses up to 0.03 in the other shapes, so a tenth stays. [Learning the overrun](batches-that-overrun.md) was the better cure.

**The recommender's Python server** gathers calls for 1 ms, with no limit on a batch. With `LAYERS=768,384` it was measured at about 2 ms for a batch and 2.7 ms for a call, and its largest batches had 4 to 6 calls.
These are value a second, from `bench/batching/run EBB SLOTS --rate 500`.

| `--slots` | 4 | 8 | 16 | 32 |
|---|---|---|---|---|
| After, on the quiet machine | 249, 251 | 251, 252 | 238, 261 | 231, 246 |
| After, on a busy one | 304, 299, 328 | 307, 268, 320 | 294, 302, 330 | |
| Before, beside those | 304, 269, 315 | 333, 299, 355 | 278, 299, 341 | |
| The price after; before | 0.14; 0.033 | 0.13; 0.016 | 0.13; 0.008 | 0.14 |

Every setting's mean is within 6% of the best, and the price no longer depends on it. But this server's fixed cost is small, and it gains nothing: the old design at its best setting delivered about 10% more.
Quiet periods took 5 to 11% of the requests in each of the three new runs with 8 slots, and none in the old ones.

## What each rule gains

Each was switched by itself, in the build of its time. One pair varies by about 0.015.

| Rule | `real-models` | `gpu` | `pairs` |
|---|---|---|---|
| No part under twice the fixed time | +0.04 | +0.05 | +0.15 |
| No late step moves to a pool that batches | +0.02 | +0.04 | +0.08 |
| With slots for one batch, the gate holds the next until it fits whole | +0.07 | 0 | +0.09 |
| A second choice is made two fixed times sooner | 0 | +0.03 | +0.04 |
| Joining a batch counts as sooner by the fixed time | 0 | +0.03 | +0.01 |
| A batch leaves early by a quarter of the last one | +0.01 | Not run | Not run |
| Costs are doubted after a second with no call | 0; +0.03 in `cheap` with 32 slots | 0 | 0 |

The third row is a difference of two runs, less the second row. Leaving early matters on real servers, whose times the fit misses by 10 to 20%: without it the Python server below was 82 to 88% busy, and delivered about 6% less than before.

## What failed

- **Always joining a batch that is filling**, though another worker is idle, lost 0.04 in `real-models` and gained 0.03 where the fixed cost is large.
- **Twice the wait in the dispatcher's queue**, and looking 12 or 40 parts down it, changed nothing.
- **Holding the next batch at the gate where the server waits long to fill one** took `longwait` from 0.49 to 0.32, partly through an error in the model. With that mended, holding and not holding both give about 0.44.
- **Planning for too few slots** did not close the gap in `longwait` either. In a later build, one pair each, it had 0.468 with slots for one batch, 0.569 for one and a half, and 0.575 for two. The loss is late plans: 7,400 against 1,400.
  Announcing only the free slots as the next batch's size gave 0.453, or 0.485 if the dispatcher does not then take that batch for full. Announcing half the slots gave 0.206, and all but one 0.442.
  Counting held calls as sent when the worker is free gave 0.469. Holding the batch too, with its size taken as a limit, cut late plans to 1,300, but refused as many more, for 0.465.
- **Reading the server's wait from every batch** ran away on a real server, from 1 ms to 7. Batches are sent early by that wait, which then looks like evidence for it. Now only an idle worker shows it, and otherwise it shrinks until it matters.
- **A replica could shut itself out for good.** One that was flooded as it started learned a huge cost, refused every job, and so never learned again.

## Few slots and a long wait

The loss in `longwait` came from jobs that were sent to a gate with no free slot. They missed the batch that the dispatcher had counted on, and then waited out the server's 10 ms.
The earlier tries all changed the batch's size, which also tells the dispatcher when a batch begins. Now a gate states its slots, if they are few and the wait is longer than the fixed time. A job then waits at the dispatcher for a free one.

These are true values in thousands an hour, from 25 to 60 s of `longwait` with no reclaim, as means of seeds 21 to 23. The rule was found on the first shape, with seeds 7 to 9. Slots were set by patching `lab/sim/gate.go`.

| Size, fixed ms, wait ms | Before, slots of 1 batch | After, 1 | 1.5 | 4 |
|---|---|---|---|---|
| 4, 4, 10 | 3,527 | 4,222 | 4,308 | 4,327 |
| 4, 8, 12 | 3,106 | 3,403 | 3,509 | 3,502 |
| 2, 3, 5 | 3,558 | 4,748 | **4,369** | 4,906 |
| 8, 2, 6 | 5,021 | 4,999 | 4,967 | 4,976 |
| 8, 0.5, 1 | 5,369 | 5,365 | 5,387 | 5,346 |

Three slots for batches of two still lose 11%. They had 3,954 before.

Also keeping batches to two or three jobs gained nothing. Where the wait is short, neither rule is always better, and both together are worst. With slots for one batch, on seeds 7 to 9:

| | The gate holds the batch (kept) | The limit on slots | Both | Twice the slots |
|---|---|---|---|---|
| `real-models` | 4,734 | 4,665 | 4,643 | 4,883 |
| `pairs` | 3,414 | 2,866 | 3,063 | 3,474 |
| `nowait` | 4,432 | 4,784 | 4,416 | 4,805 |

**On a real server the gain was unproved**, until [three more faults](batches-that-overrun.md#few-slots) were mended. `bench/patches/long-wait-model.patch` gives the Python server batches of 4 and a wait of 10 ms. These are value a second from `LAYERS=768,384 bench/batching/run EBB SLOTS --rate 500 --seed N`, run in turns on three cores of a busy machine.

| Before, 4 slots | After, 4 | 8 | 16 |
|---|---|---|---|
| 104, 167, 156 | 249, 169, 131 | 193, 170, 164 | 186, 194, 199 |

The means are within 10% of the best, but the runs vary by more. At the end of the first two with 4 slots the proxy still counted four workers, so the rule was not in force. It could be only in the third, which was the worst.

**The real pair that harvested 0.23** has no like in the simulator. Seeds 31 to 54 of `real-models`, with no reclaim, gave 4,435 to 4,952. Three whole pairs have 0.591, with 10% of `heavy` attempts refused and 3% late.

## Limits

A backend that also serves baseline is still counted in slots, since the gate does not know the sizes of baseline's calls (`TestABatchingBackendThatServesBaselineIsCountedInWorkers`, expected to fail). A backend that has never had calls overlap is taken to have a worker for each slot.
A new proxy needs one or two seconds of load to learn, so `real-models` is back from a mass reclaim in 3.7 s, against 1.4 s to its old, lower level.
