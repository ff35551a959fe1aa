# The bursts at the rig's store

**The problem.** Single real pairs of `wide-store` [broke p99](store-bursts.md) when one shard queued for 50 ms. No control had been seen to, so Ebb was not cleared.

**The finding.** Controls have such queues at least as often, and the longest by far was in one. They need no extra work.
**But a later pair [broke again](#with-polling), so the breaks are not mended.**

**The choice.** The rig's store had two threads on its one core, one of them to take calls in. It now has one, which reads its sockets every 200 µs while it burns.
Without that polling, Go would serve each batch of calls out of order, and a call read together with its cancellation would not run.

## Method

`bench/patches/store-samples.patch` logs every call at both ends, and samples the stores' cores with `perf` at 997 Hz. It lists what each core did while a queue built.
Eight pairs ran on a quiet VM of 32 cores, alternating two threads and one, which did not yet poll. Four were the first 40 s of `wide-store`. The others lasted 50 s, with a neighbor from 27.7 to 48.7 s.

| Run | Threads | Longest call, ms: control, treated | Queues over 30 ms | p99 of calls, ms | Latency | Harvest |
|---|---|---|---|---|---|---|
| First 40 s | 2 | 10, 34 | 0, 0 | 2.2, 3.8 | holds, 1.057 | 0.499 |
| | 2 | 13, 39 | 0, 0 | 2.0, 3.7 | holds, 1.080 | 0.479 |
| | 2 | 13, 18 | 0, 0 | 2.0, 3.5 | inconclusive, 3 to 8 s | 0.519 |
| | 1 | 13, 22 | 0, 0 | 1.9, 4.2 | holds, 1.025 | 0.481 |
| Neighbor | 2 | **305**, 32 | 2, 1 | 12.2, 10.3 | inconclusive, 44 to 49 s | 0.234 |
| | 2 | 41, 27 | 2, 0 | 6.9, 9.3 | inconclusive, 43 to 48 s | 0.236 |
| | 1 | 25, 22 | 0, 0 | 7.4, 7.6 | holds, 1.042 | 0.294 |
| | 1 | 20, 20 | 0, 0 | 6.3, 7.9 | inconclusive, the neighbor's first second | 0.261 |

A call is timed at the client, and a queue until the store ends its work. With no neighbor and no plans, two threads used 47% of the core and one used 41%.

## What the core did

- **The store's own garbage collection.** Sweeping shows in queues at 23 to 25 s of treated halves, and at 29.5 s of controls. It comes at the same time in every pair. With the neighbor, the queue then was 46 and 39 ms with two threads, and 22 ms or less with one.
- **The queue of 305 ms** showed no collection among its commonest samples. In 780 ms the store finished calls that cost 142 ms, and the neighbor's share is 195. No idling or other process showed either, and no two samples were over 2 ms apart.
  The kernel had a quarter of the samples, mostly at thread switches and returns from interrupts. Everything else also took two to three times as long as usual.
  So the virtual core probably ran slowly, in pieces too small to count as stolen. **Whether the second thread is needed for that is not shown**: it happened once.
- **Queues of about 20 ms** remain in both halves, mostly where the neighbor takes many milliseconds in a row.

No earlier broken run is put down to the machine by this. That takes a null run and an interleaved one, which were not made.

## With polling

One shard at 1,200 calls/s beside a neighbor ran control against control on four shared cores, alternating the designs. The machine's noise hid any difference. Entries are p99 of calls in each half, in ms.

| | 20 s | 40 s | 40 s |
|---|---|---|---|
| Two threads | 7.8, 10.1 | 15.8, 11.3 | 11.4, 10.2 |
| One, polling | 8.0, 8.9 | 11.5, 11.9 | 34.3, 25.1, with 76 s stolen |

At db6df202, on a fresh VM of 32 cores, **three pairs of `ebb lab run wide-store` broke latency** and kept the other promises. A pair of its first 30 s ran beforehand, and held at 1.100.

| Pair | Latency | Worst window | Harvest, gate ignored | The VM waited for its host |
|---|---|---|---|---|
| 0 | inconclusive | 1.092 | 0.425 | 7.7 s |
| 1 | **broken**, from 27 to 32 s | **1.450** | 0.393 | 13.2 s |
| 2 | inconclusive | 1.097 | 0.408 | 5.6 s |
| Pooled | **broken** | **1.190**, and 1.017 over the whole run | 0.409 | |

The break was one burst of about 200 slow replies between 30 and 32 s, before any event. The simulator has none there with that seed. Calls were not logged, so it is not known whether a shard queued.
That half lost 12.9 s to the hypervisor, where each sampled pair waited 0.3 to 5.2 s. But these controls were never over 1.055 times their treated halves, so the run counts as a failure.
It also ran [a fuller window](bidding-for-a-store.md), which is not cleared.

Against the last three pairs, harvest rose from 0.373, with both changes together. Untouched requests' median is 1.003 times the control's.
The next step is to sample every host's core through whole pairs, with a null run before them.
