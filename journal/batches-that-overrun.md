# Batches on real servers

**Problem.** [Filling batches](batching.md) was designed on a simulated server that keeps perfect time. On real processes a quarter of `heavy` attempts in `real-models` gave nothing,
and a Python server with slots for one batch delivered anything from 131 to 249 a second.

## Where the time went

A patched build logged each call at the dispatcher, the proxy and the model server. This is 15 s of `real-models` at 491f93ee, on a quiet VM of 32 AMD EPYC cores.

| | |
|---|---|
| Time that a call has left at the dispatcher | 29 ms |
| Replicas inside a batch | 4.57 cores of 5, of which the model got 3.70. Most of the rest is the proxy and gRPC. |
| From the proxy to the server's queue | 0.6 ms at the median, and 2.7 at p90, since the core is running a batch |
| A batch's last job, answered later than planned | 1.9 ms at the median, and 9.2 at p90. The margin was a tenth, or about 2 ms. |
| Calls meant to join a batch that missed it | 701 of 4,408 |
| Calls that ran and were late | 19% |

So the replicas were not idle, as we had thought: the low figure for delivered cores was late work, and one throttled pair.
The dispatcher kept a batch open until the one before was due to be *answered*. But the server begins the next batch first, and both the answers and new calls then wait for the core. A call that misses its batch waits for all of it.

## The design

The dispatcher learns each host's *overrun*: the share by which 15% of its jobs take longer than planned. A job that is given up when overdue counts too, so lateness cannot hide itself.

1. A job joins a batch only if all would be in time despite the overrun.
2. A batch closes early by the overrun of the one before.
3. It closes at once when that one is answered.
4. A plan with time to spare may wait for one whole batch. The limit was about 10 ms, which is often less than the time between two batches.

A batch's first job needs no margin, so a host with a large overrun still gets the work that will correct it.

## What each rule gains

`bench/patches/batch-switches.patch` has a simulated server whose calls and answers lag as the real one's do. With it the old design has the real lateness and waste.
These are means of six seeds of `real-models`, from 22 to 45 s, with no reclaim. A mean varies by about 0.007.

| Rules | None | 1 | 2 | 3 | 4 | All |
|---|---|---|---|---|---|---|
| Harvest | 0.502 | 0.532 | 0.528 | 0.508 | 0.505 | 0.525 |
| From `heavy` | 0.376 | 0.402 | 0.404 | 0.385 | 0.376 | 0.409 |
| Late `heavy` plans | 2,230 | 1,037 | 1,223 | 2,094 | 2,194 | 731 |

Rule 4 is for few slots: see below. The other shapes are in `bench/batching/scenarios`, with three seeds each.

| Size, fixed ms, wait ms | With lag: before, after | Without: before, after | After, with slots for 1 batch, and 4 |
|---|---|---|---|
| 4, 5, 1 | 0.486, 0.516 | 0.626, 0.635 | 0.611, 0.632 |
| 16, 12, 3 | 0.337, 0.337 | 0.460, **0.447** | 0.466, 0.463 |
| 8, 8, 0 | 0.404, 0.415 (one seed) | 0.569, 0.575 | 0.556, 0.574 |
| 2, 15, 2 | 0.346, **0.329** | 0.472, **0.448** | 0.482, 0.477 |
| 8, 0.5, 1 | 0.451, 0.497 | 0.584, 0.585 | 0.589, 0.584 |
| 4, 4, 10 | 0.437, **0.426** (one seed) | 0.563, 0.568 | 0.549, 0.568 |

With lag and a large fixed cost, caution costs a little more than it saves. Both losses without lag are mostly one seed each, in which quiet periods never ended and took 11% of the requests.

## On real processes

Each is one run of `real-models` from 20 to 38 s, in this order but for the first two rows, on one VM. Rule 2 was a fixed 3 ms here. The runs shared a noisy control, so their latency was not judged.

| | Harvest | From `heavy` | Late `heavy` plans | Calls in a batch |
|---|---|---|---|---|
| Before | 0.509 | 0.353 | 2,193 | 1.85 |
| Rules 1 and 4, with some stolen time | 0.511 | 0.441 | 967 | 1.56 |
| All, the gate refuses what would be late, and prices overbook by 1.35 | 0.559 | 0.432 | 921 | 1.71 |
| All, with one gRPC connection, large buffers and fixed windows | 0.571 | 0.452 | 569 | 1.48 |
| A batch is sent only when the last is answered | 0.557 | 0.434 | 652 | 1.81 |
| **All** | 0.590 | 0.429 | 605 | 1.51 |
| Sent when the last is answered, overbooked, one connection | 0.605 | 0.469 | 646 | 2.17 |
| Rules 1 and 4, overbooked | 0.559 | 0.405 | 1,123 | 1.60 |
| All, and the gate refuses what would be late | 0.591 | 0.437 | 563 | 1.51 |

**The pair that harvested 0.23 was probably throttled.** Five runs before these each lost 17 to 57 s to the hypervisor. Four harvested 0.09 to 0.25, under the old rules and the new, with 22 to 32% of requests `throttled`. The fifth was not throttled, and had 0.520.

### Three whole pairs

`ebb lab run real-models` ran once at 8701cc80, a pair at a time, on another quiet VM. A warm-up pair of `steady` came first. It lost 40 s to the hypervisor and broke the latency limit.

| | Before, at 5732fd21 | After |
|---|---|---|
| Harvest | 0.234, 0.524, 0.551 | 0.515, 0.541, 0.547: **0.535, under the target of 0.55** |
| p99, whole and worst window | 1.02, 1.09 | 0.998, 1.057. The first two pairs alone were inconclusive, at 1.101. |
| Median | 1.37 | 1.30 |
| Wasted CPU | 29% | 25% |
| Replica cores delivered, of 4.55 | 2.49 | 3.24, and 0.20 wasted |

Every promise that was exercised held. Of `heavy` attempts, 6% were late and 13% refused. The simulator gives 0.602.

**So whole pairs show no clear gain in harvest over the two good earlier ones.** The builds did not alternate, and [a shorter cutoff](a-window-that-spans-a-fall.md), which costs up to 0.03, came between them.
Why these are 0.05 under the short runs is not known. Those had no reclaim, a fixed 3 ms for rule 2, and none of the changes to other packages since 491f93ee.
The best lead is the row with 0.605: send on the answer, where the server gathers calls and shares the proxy's core.

## What failed

- **Sending a batch only when the last is answered** is as good on this rig, where the proxy and the model share a core. But a server that does not wait then runs the first call alone. With lag it lost 0.03 in the shape 8, 8, 0, and without lag more.
- **Choosing each batch for the most value a millisecond**, or holding an idle worker for a second call, gained nothing. The queue seldom has more than three jobs.
- **Overbooking by 1.5** lost 0.04 with lag and a fixed margin.
- **Closing every batch 3 ms early**, tried along with other switches, cost up to 0.03 without lag. So that time is learned.
- **A slower average of a host's pace** lost 0.04 in the shape 2, 15, 2. Letting an unused host's pace fall changed nothing.
- **The proxy's 1.1 ms of CPU for a call** has no hot spot. System calls are 37%, and gRPC's buffers and windows did not change it measurably.

## Few slots

The spread was not only noise. Logging every fit on the Python server showed three faults.

- **Slots were taken for workers.** With slots for one batch, calls go in and out together and no two batches overlap. Every count of workers then fits, and the largest stood: use was 27% on a full server, and the price 0.
  Now the count is at most the batches that the slots hold, unless the history shows more. One run each gave 232 and then 259.
- **Plans were refused between batches**, while half of the batches were not full. Rule 4 took that 259 to 303.
- **Two batches were taken for one**, when the first one's answers were held up. The limit on size was then dropped, and a fifth of the calls were late with 16 slots. Now a limit stands if it shows more often than it is passed.

These are value a second on the quiet VM, with `bench/patches/long-wait-model.patch`, from `LAYERS=768,384 bench/batching/run EBB SLOTS --rate 500 --seed N`.
Each row ran on three sets of cores at once, each of which took the settings in another order.

| `--slots` | 4 | 8 | 16 |
|---|---|---|---|
| Before | 234, 254, 204 | 227, 245, 248 | 221, 229, 221 |
| The first two fixes | 258, 234, 236 | 227, 220, 253 | 224, 208, 247 |
| All three, and rule 1 | 262, 254, 240 | 251, 260, 255 | 272, 247, 236 |
| As shipped, on another VM with new seeds | 287, 284, 304 | 317, 282, 298 | 274, 302, 282 |
| The same, without the patch | 300, 285, 310 | 311, 295, 290 | 283, 305, 302 |

As shipped, every setting's mean is within 5% of the best, and all 18 runs found one worker.
One run with 4 slots in the second row still ended with a worker for each slot. Its use was 92% and it had a price, so it seems never to have seen batches. That cost no value.
In the simulator, three slots for batches of two now lose 8% of the best harvest: 0.661, 0.630, 0.676 and 0.683 with 2, 3, 4 and 8 slots.
