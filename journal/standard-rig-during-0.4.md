# `steady` and `real-models` on the standard rig

**Questions.** Does a6a317a still do as well as 0.3 (54a4774) on real processes? And was [the broken window of `real-models`](batching.md#results-on-real-processes) caused by Ebb or by the machine?

Each question had a fresh VM of 32 AMD EPYC cores that ran nothing else, on a shared host. Every run is one pair, and all are listed in the order in which they ran. The first two in each table were warm-ups.
Harvest is given with latency ignored. "Stolen" is the CPU time that the hypervisor took, over both halves.

## `steady`

The command was `ebb lab run steady --pairs 1 --no-more-pairs --seed S --out DIR`. This machine was noisy, and no `--null` run was made on it.

| Seed | Build | Verdict | Harvest | p99, worst window | Median | Front ends' CPU | Seconds to 0.9 of settled coverage | Void windows | Stolen, s |
|---|---|---|---|---|---|---|---|---|---|
| 1001 | 0.3 | inconclusive | 0.245 | 1.11 | 0.93 | 1.16 | Never settled | 83% | 179 |
| 1001 | new | inconclusive | **0.039** | 1.51 | 1.03 | 1.53 | Never rose | 21% | 29 |
| 1002 | 0.3 | inconclusive | 0.607 | 2.86 | 1.02 | 1.37 | 42 | 11% | 1 |
| 1002 | new | inconclusive | 0.569 | 1.12 | 1.12 | 1.84 | 16 | 36% | 20 |
| 1003 | 0.3 | **fail** | 0.496 | 1.49 | 1.18 | 1.76 | 9, to a low level | 4% | 35 |
| 1003 | new | inconclusive | 0.639 | 1.07 | 1.09 | 1.63 | 16 | 15% | 48 |
| 1004 | 0.3 | inconclusive | 0.659 | 1.12 | 1.18 | 1.81 | 14 | 0 | 6 |
| 1004 | new | pass | 0.686 | 1.02 | 1.12 | 1.63 | 16 | 0 | 0.5 |

Latency and CPU are ratios to the control. Settled coverage is the mean from 45 s on, and the time is the end of the first second that reached 0.9 of it.

Without the warm-ups, the median harvest is 0.639 against 0.607. That is inside the old build's range, so it shows neither a gain nor a loss. The one run on a quiet machine passed and met every expectation.

**A noisy start can cost nearly everything for a minute.** In the new build's warm-up, the treated half lost 25 s of CPU, with the worst second at 6 s, during the ramp.
The safe start reported that a typical baseline "took 18% longer as its plans grew", and kept plans `limited` from 16 s to the run's end, at 1% coverage. It probably took the stolen time for its own harm.

## `real-models`

The command was `ebb lab run real-models --duration 60 --pairs 1 --no-more-pairs --seed S --out DIR`, with and without `--null`. It ends before the scenario's reclaim.
All runs used a6a317a with one change to the lab's logging: `if p.doomed` in `lab/node/clients.go` became `if true`, so that both halves log each request's cutoff and the end of its baseline. That adds one write for each request.

| Seed | Run | Verdict | Harvest | p99, whole | p99, worst window | Over the limit in the worst test | Median | Front ends' CPU | Stolen, s |
|---|---|---|---|---|---|---|---|---|---|
| 3006 | null | inconclusive, with a **broken** window | | 1.18 | 1.91 | 704 of 7,465, from 0 s | 1.03 | 1.01 | 13.8 |
| 3006 | Ebb | pass | 0.564 | 0.94 | 1.03 | 53 of 7,640, from 10 s | 1.36 | 1.83 | 9.3 |
| 3007 | null | pass | | 0.78 | 1.05 | 57 of 7,640, from 14 s | 1.01 | 1.01 | 0.5 |
| 3007 | Ebb | pass | 0.542 | 0.99 | 1.05 | 62 of 7,621, from 5 s | 1.37 | 1.99 | 1.0 |
| 3008 | null | pass | | 1.01 | 1.07 | 58 of 7,301, from 18 s | 1.01 | 0.98 | 0.4 |
| 3008 | Ebb | **fail** | 0.587 | 1.03 | 1.85 | 177 of 5,143, from 11 s | 1.40 | 1.93 | 0.6 |
| 3009 | null | inconclusive | | 1.02 | 1.15 | 96 of 7,548, from 34 s | 1.01 | 0.96 | 0.3 |
| 3009 | Ebb | pass | 0.593 | 1.00 | 1.04 | 27 of 3,763, from 41 s | 1.40 | 1.92 | 0.4 |

In the window that failed, 210 replies of either label took over 64 ms, against 26 in the control.

- **None was held.** Each one's own baseline was over the limit, with a median of 89 ms. The same requests took 28 ms in the control.
- 89 had attempted a plan, which is 42%, as in the whole window. Their cutoffs were about 41 to 46 ms.
- The three front ends had 84, 58 and 68 of them, and picked them up within 0.6 ms at p99.
- 176 were sent in two half seconds, from 11.75 s and from 12.75 s.
- 92 used serving host 6 and 83 used host 11, where an even share is about 25. No host's core lost over 10 ms of any second to the hypervisor.

So two serving hosts seem to have stalled or backed up briefly. **Such bursts also come with no extra work, and with next to no stolen time.**
The control half of null 3007 had 791 requests over 80 ms from 5 to 15 s, against 2 in its other half. That pair passed only because the burst fell in the control.
In null 3009, 54 of the 96 came in one quarter of a second, and 62 used one feature host.

The first suspects, waiting for plans and the front ends' load, are not supported. From 20 s on, Ebb's four runs had 795 requests over 1.10 times the control's p99, and their controls had 1,184.
Only 3 of the 795 left over 1 ms after their baseline. Late plans' replies left at most 1.3 ms after their cutoff or baseline at p99. Front ends used under half a core each.

**The likeliest cause is short stalls of single hosts that come from the machine or the rig.** This is not proved. What stalls them was not measured, and extra work on hosts 6 and 11 was not examined.
No interleaved run was made, so the failure stands and is not [put down to the machine](../docs/lab.md#on-a-noisy-machine). The earlier break from 40 to 45 s did not recur on its three seeds.
Between 12 and 14% of `heavy` attempts were late from 20 s on, so that problem remains.

## `steady` against the first working version

491f93ee alternated with ea5f534 on one fresh VM: `ebb lab run steady --duration 55 --seed S --pairs 1 --no-more-pairs`. Only the end of each report was kept, so harvest is the sum of the plans' rows, and an inconclusive verdict cannot be told from a pass.

| Seed | ea5f534 | 491f93ee | Seconds that the VM's cores waited for the host's |
|---|---|---|---|
| 1000, a warm-up of 35 s | 0.178 | **Broke a promise**, with next to no extra work | 560 and 234 |
| 1001 | 0.593, and **broke a promise** | 0.655 | 86 and 7 |
| 1002 | 0.608 | 0.679 | 3 and 0.4 |
| 1003 | 0.634 | 0.675 | 0.5 and 0.4 |

The gain of 0.06 is all from `deep`: 0.206 against 0.149. It wastes three times as much CPU, 1.5 cores against 0.5.

## `wide-store` after a null run

**Question.** Does [the break of `wide-store`](a-store-with-one-thread.md#with-polling) repeat, and does the machine do as much alone?

All runs used b6d64180 on one fresh VM of the same kind, in an order fixed beforehand. Each was `ebb lab run SCENARIO --pairs 1 --no-more-pairs --out DIR`, with `--add` after a scenario's first pair.
`ebb lab check` judged each pair alone, from a copy. The two warm-ups had `--duration 45`. Time ran out before the third pair of `synchronized-raise`, and before `moving-tail`.

| Run | Seed | Latency | p99, whole and worst window | Harvest | Void windows | Stolen, s: control, treated |
|---|---|---|---|---|---|---|
| `steady`, warm-up | 1001 | inconclusive, with the whole run **broken** | 2.393, 2.393 | 0.599 | 19% | 0.3, 26.5 |
| | 1002 | holds | 0.969, 1.021 | 0.622 | 0 | 2.0, 1.0 |
| `wide-store --null` | 3004 | holds | 1.014, 1.082 | | 0 | 0.5, 0.5 |
| | 3005 | inconclusive, **broken** from 66 to 71 s | 1.026, 1.250 | | 0 | 0.5, 10.9 |
| | 3006 | holds | 1.015, 1.078 | | 0 | 0.4, 0.4 |
| | Pooled | inconclusive | 1.019, 1.131 | | 0 | |
| `wide-store` | 3004 | holds | 0.971, 1.059 | 0.442 | 0 | 0.5, 0.5 |
| | 3005 | holds | 0.982, 1.060 | 0.423 | 0 | 0.4, 0.6 |
| | 3006 | inconclusive: 13 of 1,165 over, as the neighbor starts | 1.004, 1.129 | 0.439 | 0 | 0.3, 0.8 |
| | Pooled | **holds** | 0.987, 1.040 | 0.434 | 0 | |
| `bottleneck-shift` | 1005 | inconclusive: 3 of the hot shard's 269 over, as it cools | 0.958, 1.026 | 0.526 | 0 | 0.4, 0.7 |
| | 1006 | inconclusive, **broken** from 97 to 102 s | 1.010, 1.209 | 0.423 | 8.5% | 1.3, 24.6 |
| | 1007 | holds | 0.968, 1.029 | 0.509 | 0 | 0.3, 2.4 |
| | Pooled | **holds** | 0.978, 1.039 | 0.486 | 2.8% | |
| `synchronized-raise` | 1006 | holds | 0.986, 1.065 | 0.545 | 0.8% | 0.4, 17.1 |
| | 1007 | inconclusive, with the whole run **broken** | 3.272, 3.272 | 0.289 | 65% | 47.8, 452.5 |
| | Pooled | inconclusive, with the whole run **broken** | 2.566, 2.566 | 0.417 | 33% | |

The worst window may be the whole run. No request failed, and no other promise was broken or inconclusive. [The manual](../docs/harvest.md#real-processes) has the pooled medians, waste and CPU.

- **`wide-store` did not break again**, on the same seeds, so no interleaved run was made. Its excess of slow requests was 1, against 118 for its controls and 63 for the null run.
- **The machine alone can break a window.** In null 3005, a shard lost 230 ms of the second from 68 s. The earlier broken half lost about as much in all: 12.9 s against 10.9.
  That makes the machine a likely cause, but that was another build and VM, so **the earlier failure stands**.
- **All three scenarios missed their harvest targets**, of 0.45, 0.50 and 0.50. `bottleneck-shift` met its target in the two quiet pairs. In the other, a serving host lost 220 ms in the second before the broken window.
- **`synchronized-raise` missed its checks.** Coverage swung by 0.78 in the first pair, against a limit of 0.20. Pooled, the swing was 1.25, and the overshoots were 1.40 and 1.22 against 1.15. Neither pair was quiet, so the cause is not shown.
- **Stolen time fell mostly on halves with extra work.** Four of those ten lost over 15 s, against one of the other 16. Extra work [can raise it](stolen-time.md), so stolen time does not clear Ebb.

In the manual, these replace single inconclusive pairs of earlier builds, which harvested 0.500 in `bottleneck-shift` and 0.591 in `synchronized-raise`.
