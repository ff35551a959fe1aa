# Using every core of a wide host

A gate still keeps one core free: [section 6](#6-a-core-is-kept-free-again) undid that part. The rest was kept.

## The problem

`many-cores` harvested 0.42. The gate kept one core of four free, which is most of a shard's spare time, and the replica delivered 2.3 to 2.5 of its 4 cores.
Keeping none free had given 0.50, but one window was 2.5 times the control's, and the median rose to 1.24.

All real figures are from a 32-core AMD EPYC VM that ran nothing else, one pair or one treated half each. Halves of one build differ by about 0.01.

```sh
ebb lab run many-cores --duration 36 --seed 8101 --pairs 1 --no-more-pairs --out DIR   # --control-from DIR for later halves
```

## 1. Threads that share a core

This kernel often wakes a thread on a busy core while another is idle, and parts them at its next tick, up to 4 ms later. [Naps](threads-on-many-cores.md) ask it to choose again, and it may choose the same.
Replicas took no naps at all, since they have no baseline to protect. That cost this one 0.3 to 0.5 of a core.

| Build | Harvest | Median | p99, whole and worst window | The control's median and p99, ms | The replica's cores: delivered, used |
|---|---|---|---|---|---|
| 0.5 (b21539d9) | 0.396 | 1.16 | 1.01, 1.07 | 10.0, 28.1 | 2.29, 2.86 |
| 0445f555 | 0.408 | 1.14 | 1.02, **1.30** | 10.0, 27.9 | 2.41, 2.97 |
| No core kept free, and naps on the replica | 0.502 | 1.19 | 1.00, 1.05 | 9.9, 27.6 | 2.74, 3.31 |
| One kept free, and a thread pushes the one that it displaced to an idle core | 0.441 | 1.14 | 1.00, 1.04 | 9.5, 25.8 | 2.81, 3.31 |
| Pushes, and none kept free | 0.532 | 1.20 | 1.05, 1.09 | 9.6, 25.7 | 2.92, 3.45 |
| Those, and baseline offers its core while another is idle | 0.548 | 1.20 | 1.04, 1.07 | 9.5, 25.6 | 2.90, 3.47 |

A thread that is woken behind a running one never gets to `Yield`, so only an offer reveals it. Offers alone had made things worse, since both threads stayed.
Parting threads makes the control 5 to 8% faster too, so the ratios overstate what users would see against 0.5.

**Pushing was not shipped.** It narrows another thread's affinity for an instant, and a thread or process that this one starts just then keeps the one core for good.
A thread that moves *itself* cannot meet that. It needs no guess either: a thread that runs during another's offer is certain to share the core. The [prototype](../bench/patches/push-threads.patch) is kept.

These halves share one control, and all but the last have the bug of section 2 at its worst.

| Variant | Harvest | Median | p99, whole and worst window | Replica, delivered |
|---|---|---|---|---|
| **Threads move themselves**; two halves that lost 5 to 6 s to the hypervisor | 0.537, 0.533 | 1.23, 1.21 | 1.05, 1.09; 1.04, 1.06 | 3.09 |
| Pushes | 0.537 | 1.20 | 1.03, 1.08 | 3.06 |
| Naps only | 0.552 | 1.21 | 1.06, **1.21** | 3.11 |
| Every P stops for each poll of the network, as before | 0.524 | 1.18 | 1.02, 1.05 | 2.96 |
| A poll before the scheduler hears that a core is free | 0.540 | 1.18 | 1.02, 1.05 | 3.16 |
| Polls three times as often | 0.540 | 1.18 | 1.01, 1.05 | 3.17 |
| Jobs do not act on baseline's arrival, so fewer are known to be paused | **0.586** | 1.19 | 1.02, 1.05 | 3.09 |

The two kinds of polling gained no clear harvest, but see [the result](#the-result). Two more halves lost 230 s each to the hypervisor, and show nothing.

**A bad window came back in one of the two halves with naps only.** Of its 110 slow requests, 61 were in the run's first 0.2 s. They lost their time on the hosts, unread for 12 ms and interrupted for 2, and not in the clients.
None of the eleven quiet halves with moves or pushes had that. It fits threads that are still packed on few cores after an idle time, as [was seen before](threads-on-many-cores.md#that-was-not-enough). The raw files of the window of 2.5 are gone, so that it was the same is a guess.
So a gate keeps no core free only where its threads can move: it has a P for each core, no quota under that, and no seccomp filter, which could kill it for the call.

An offer can also go to a neighbor, who keeps the core for milliseconds. A loss of over 1 ms therefore stops offers and moves for 200 times as long, which bounds it at 0.5%. On the quiet VM, hosts rested so for up to a tenth of the time.
A job that yields to a neighbor keeps its P meanwhile. Where that was the last P, the wait now counts as a long slice, as it did on one core.

## 2. Stalls that were not there

We had expected the last row above to be the worst. With every P busy, the goroutine that pauses jobs may not run for milliseconds, so jobs had been made to do its work. That cost 0.05, and deep plans were late half as often again.

A gate [ends its paused jobs](bugs/bug-yield-under-a-lock.md) when baseline holds cores and uses no CPU, as behind a job's lock. But Linux counts the time of a process's *other* running threads only at its ticks.
So when a job was cancelled after a pause of a millisecond or two, three quarters of baseline's time was missing, and that was taken for a stall. The gate then ended every job that lost its core, for the next 800 calls.
One core has no other running thread, and the simulator does not make this check, so neither showed it. With the check patched in ([the patch](../bench/patches/simulated-stalls.patch)):

| `ebb lab sim many-cores --duration 40 --seed 1`, no core kept free | Harvest | Deep replies |
|---|---|---|
| No check | 0.484 | 1,965 |
| The check, with an exact count of CPU time | 0.495 | 1,898 |
| With the kernel's late count | 0.446 | 479 |
| **The same, allowing a tick for each other core** | 0.495 | 1,898 |

On four cores, a stall of under about 4 ms that ends with its job is now seen only by the late call that it causes.

With that mended, jobs that act on baseline's arrival gain: 0.583 against 0.560, one half each on seed 8201.

This and section 1 are enough to explain why real runs fell 0.06 to 0.08 under the simulator. Its [waits for a tick](the-simulators-costs.md) were fitted to both.

## 3. Broken windows on a quiet machine

The window of 1.30 above was not the hosts'. Of its 189 slow requests, 71 were sent within 0.2 s, at 25.8 s. On average they lost 12 ms between a host's answer and the client's reading it, and 4.6 ms before they were picked up.

So the clients' cores were sampled with `perf record -e cpu-clock -F 997 -g`, and clients logged each request that was picked up over 6 ms late. The treated half had four such stalls.
Three, of 9 to 15 ms between 20 and 25 s, were mostly in Go's **sweeper**. The fourth had one sample, so that core was probably away.

The sweeper gives way often, but is always ready to run again. With one P, Go then reads the network only every 10 ms, and a request needs four reads.
The rig gives a process of 28 clients one P, and lets it gather 256 MiB of garbage. The three processes get there at about the same time, and sooner with extra work, so the control has no stall in that window.
`go test ./lab/node -run '^$' -bench Unread` shows it with no Ebb. The longest wait in a collection was 9.4 ms with one P and 2.9 with two, as means of ten.

**This is not mended.** The SDK cannot make the runtime poll, and a second P for the clients would change the instrument in the treated half's favor, which needs a review.
Nor does it explain the [windows of `mass-reclaim`](real-runs-of-0.6.md#the-two-unsettled-runs-of-06) whose requests queued on a few hosts while time was stolen. The one traced pair of `steady` lost 891 s to the hypervisor, and shows nothing.

## 4. Long queues

A gate looked through all its waiting jobs each millisecond, at each cancellation, and at each arrival once it was full. They are now indexed by name, by when they must start and by value.
`go test ./internal/host/sched -run '^$' -bench AJobBeside`, one run on a busy machine, in µs for a job:

| Waiting | 16 | 256 | 4,000 | 8,192 (full) |
|---|---|---|---|---|
| Before | 2.0 | 2.9 | 20 | 93 |
| Now | 2.2 | 3.1 | 3.7 | 4.6 |

A queue is still looked through once a millisecond while baseline fills the host and some job could be reported as stuck, and when the gate describes a server that queues or batches.

## 5. What a job costs

The replica's process now uses 0.3 to 0.4 of a core beyond the work that it logs, as before, for a quarter more work. In a profile of it (`--profile`, 43.6 s of CPU):

| | Share |
|---|---|
| The work, with the lab's own readings of the clock | 87% |
| `Yield`, about 1 µs for each slice of 50; half of it is `sched_yield` | 3.9% |
| Writing frames | 0.8% |
| The lab's log | 0.5% |
| The scheduler; Go's scheduler; reading frames | 0.4%, 0.4%, 0.2% |
| Polls; moves | 0.2%, 0.05% |

Nothing that is paid once for a job is large. Much of the 330 to 540 µs is paid by the slice, so it grows with the job. The one cut was that other Ps no longer stop for each poll, which gave the replica about 0.1 of a core.
Yielding less often on a replica could gain under 0.005, and was not tried.

## The result

`go run -C bench ./manycores --out DIR -- --duration 44` at dbf98ede, which has that day's changes to the dispatcher too. The seeds were new, and the runs are shorter than the scenario's 75 s. No request failed.

| Version | Seed | Verdict | Harvest, latency ignored | Median: ratio, ms | p99: ratio, worst window, ms | Stolen in both pairs |
|---|---|---|---|---|---|---|
| 0.5 | 8201 | inconclusive | 0.009 | 1.27, 12.8 | 1.33, 1.36, 37.5 | 143 s |
| dbf98ede | | **inconclusive** | 0.583 | **1.26**, 12.1 | 1.06, **1.108**, 27.4 | |
| 0.5 | 8202 | inconclusive | 0.410 | 1.18, 11.5 | 1.04, 1.14, 28.3 | 10 s |
| dbf98ede | | **inconclusive** | 0.607 | **1.26**, 12.0 | 1.06, **1.105**, 27.2 | |
| 0.5 | 8203 | pass | 0.396 | 1.14, 11.1 | 0.99, 1.05, 27.3 | 2 s |
| dbf98ede | | pass | 0.605 | 1.201, 11.7 | 1.04, 1.08, 27.1 | |

Harvest met its target of 0.58. The median missed its own of 1.20, and p99 had too little room, though in milliseconds it is no worse than with 0.5.
Two in five requests attempt a plan, and over a quarter of those wait for one that is late or refused. The largest losses are `request_late` (0.07), `idle_shards` (0.06 to 0.07) and `machine` (0.04).

With a neighbor on a fifth of two serving hosts ([`wide-neighbor.yaml`](../bench/scenarios/wide-neighbor.yaml), seed 8204), **p99 broke**: 1.16, and 1.25 at worst. 0.5 was inconclusive there, at 1.12 and 1.20. The slow calls lay unread for 21 ms.

So two things were added:

- When a baseline call ended on a full host, the next was still unread. The gate gave the core to a job, told its dispatcher, and took both back a slice later. It now polls first, and polls at every slice. In the table of variants, each alone had the lowest median of untouched requests: 1.01, against 1.02 to 1.06.
- While offers and moves rest, the gate keeps a core free, as 0.5 does. A job's offer that goes to a neighbor starts such a rest too.

**They did not mend it.** These pairs are of 66297778, which also has the trial in place of the old guards, so no change is measured alone. The seeds were new again, and 0.5 did not run beside them. No request failed.

| Seed | Latency | Harvest, latency ignored | Median | p99, whole and worst window | Untouched median | Stolen |
|---|---|---|---|---|---|---|
| 8211 | **inconclusive** | 0.547 | 1.25 | 1.06, **1.13** | 1.05 | 16 s |
| 8212 | **inconclusive** | 0.563 | 1.27 | 1.05, 1.09 | 1.03 | 2 s |
| 8213 | **broken** | 0.523 | 1.26 | 1.07, **1.16** | 1.07 | 16 s |
| `wide-neighbor`, 8204 | **broken** | 0.302 | 1.18 | 1.14, **1.30** | 1.06 | 1 s |

So the target is not met. Where time was stolen, serving hosts delivered a third less, which fits gates that kept a core free for much of the run, and p99 was no better for it.
The slow requests are large ones, which computed for 17 ms and lay unread for 11. The same requests took 23 to 25 ms in the control, against a limit of 27, so a few milliseconds put them over.

Before that day's changes to the dispatcher, the quiet halves of section 1 had a p99 of 1.01 to 1.02 and a median of 1.18 to 1.19, with no core kept free. Most had the bug of section 2, and so ran less on reserved hosts.
This gate has not been run with the earlier dispatcher.

## 6. A core is kept free again

Nobody had measured the free core alone. So 66297778 ran alternately with itself less the three lines that set `KeepFree` to 0, on new seeds. No request failed in any half.

```sh
ebb lab run scenarios/practice/many-cores.yaml --duration 44 --seed 8221 --pairs 1 --no-more-pairs --out DIR
```

| Kept free | Seed | Latency | Harvest, latency ignored | Median | p99, whole and worst window | Cores delivered: serving hosts, replica | Stolen |
|---|---|---|---|---|---|---|---|
| None | 8221 | **inconclusive** | 0.132 | 1.09 | 1.042, **1.119** | 0.24, 0.84 | 15 s |
| One | 8221 | held | 0.480 | 1.17 | 1.027, 1.067 | 0.29, 3.04 | 1.2 s |
| None | 8222 | held | 0.571 | 1.25 | 1.048, 1.086 | 2.13, 2.98 | 0.3 s |
| One | 8222 | held | 0.474 | 1.16 | 1.017, 1.056 | 0.35, 2.98 | 0.3 s |
| None | 8223 | **inconclusive** | 0.562 | 1.25 | 1.045, **1.102** | 2.06, 2.90 | 0.3 s |
| One | 8223 | **inconclusive**: 61% of windows were void | 0.143 | 1.04 | 0.984, 1.085 | 0.06, 0.87 | 76 s |

**We keep a core free, and give up 0.09 of harvest.** In the quiet pairs it halves the rise in p99, from 4.5 to 4.8% to 1.7 to 2.7%, and brings the median under its target of 1.20.
With none kept free, latency held in one of this build's six pairs, was unsettled in four, one of them on a quiet machine, and broke in one. Its best window of the six was worse than either quiet pair with a free core.
In the unsettled quiet window, slow calls again lay unread for 10 ms.

The evidence is thin. Only seed 8222 was quiet on both sides, and no quiet run broke on either. The two pairs that lost most time harvested little on either side, and we did not trace why.
`wide-neighbor` was not run. A free core may well not cure it, since 0.5 kept one and was at 1.12 there.

The simulator keeps a core free too. One simulated result is worse: `crowded-relays` on hosts of 8 cores, an open bug, breaks on seed 4 either way, but its worst window has 20.9% over the limit (at 68 s) against 4.3% (at 3 s). We did not trace that.

The other design is [a patch](../bench/patches/no-core-kept-free.patch). It needs a way to read a full host's calls sooner before it is worth another try.
