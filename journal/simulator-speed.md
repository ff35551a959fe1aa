# Making the simulator cheaper

## The problem

Every change to a decision is judged in the simulator, and one pair of `full-size-day` took 1,660 s of CPU and 12.6 GB.

## Where the time goes

The profile is flat: no function has over 8%. About a third is the simulator's own code, a fifth the shipped decision code, a fifth Go's runtime and the kernel, and the rest the trace, the raw files and the checker.
So even a simulator that cost nothing of its own would be under twice as fast. The hottest functions are short ones that first touch a host or a client, which points to cache misses.
With formed cells a request goes to any of a zone's 800 reserved hosts, so no order of work keeps them in the cache.

A run keeps little: 36 MB at 150 hosts. The memory was garbage, at four times the live heap, and the checker's live heap grows with the requests.

## What each change gains

One pair of the first seconds of `full-size-day`, in CPU seconds, with both builds running at once on a machine with a load average near 40. Differences under a tenth are within its noise.

| Change | Size | Before | After |
|---|---|---|---|
| A timing wheel in front of the heap of events | 600 hosts, 8 s | 19 | 18 |
| Reusing requests, calls, jobs and chunks of rows | 600 hosts, 8 s | 18 | 16 |
| Both | 150 hosts, 30 s | 26 | 27 |
| A control's clients keep no statistics | 1,500 hosts, 6 s | 39 | 35 |
| Huge pages for the heap | 1,500 hosts, 6 s | 39 | 32 |
| A host's cores, alarms and queues in one allocation (not kept) | 1,500 hosts, 4 s | 29, 22 | 26, 27 |

The first two leave the report the same, byte for byte. The heap of events had looked like 13% of a control run, and the wheel gained less than half of that: the misses move with the events.

All that was kept, with garbage held near 1.5 GB, against the same decision code without it. Each was run three times:

| Run | CPU before | CPU after | GB before | GB after |
|---|---|---|---|---|
| `full-size-day --hosts 1500 --duration 6` | 58, 50, 51 | 47, 36, 35 | 1.7 to 1.8 | 1.2 to 1.6 |
| `steady --hosts 600 --duration 20` | 55, 56, 49 | 45, 44, 41 | 0.9 | 0.7 |

## What is left

A whole pair of `full-size-day` now takes 6.1 GB, but 2,780 s of CPU. It is not comparable with the first figure: 27% of replies are now enhanced, against 1%.
Its treated run keeps under two of its three cores busy, for a reason that was not found.

A control run hardly depends on the decision code, and is about a quarter of a pair. Keeping it between experiments would save that. It was not built.
