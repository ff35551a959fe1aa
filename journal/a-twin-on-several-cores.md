# A twin for servers that cannot yield

## The problem

Reserved hosts run FAISS, LightGBM or ONNX Runtime, which cannot call `gate.Yield`. `ebb proxy --baseline` served about 1% of requests there, and put Ebb in baseline's path. An earlier trial by a model found that a second copy under `SCHED_IDLE` works on one core, and that on four it served 1 to 5% of the spare CPU and raised p99 by up to 1.7 times.

The targets, at 60% load, were 40% of the spare CPU in served replies on one core with p99 within 1.05, and 25% on four cores.

## Method

`bench/twin race SETUP...` runs real plans through a relay, against a Go HTTP server, with Poisson calls of 4 ms. Spells of 1 s with and without extra work replay the same calls. *Share* is the part of the spare CPU that reached served replies. *Waits* is how long baseline's threads waited for a core, over their CPU time. `side=20` gives each request a 20 ms wait besides, so that plans have about 18 ms in place of 6. p99 is then that of baseline's own call.

All figures are from a quiet VM of 32 cores, with six set-ups side by side, on a 7.3 kernel that is not a stock one. **Each is one run of 24 to 40 s. A p99 ratio is good to about ±0.05 on one core and ±0.08 on four.** In the third race 1 to 5% of the time was stolen, which made the governor hold back, so compare its rows only with each other.

## Where it stands

| Target | Result | What stands in the way |
|---|---|---|
| One core: 40%, p99 within 1.05 | 30%, 0.98 | Measured with 3% stolen. A ninth of requests are still late, since the dispatcher learns of baseline only by silence. |
| Four cores: 25% | 24%, or 31% in its own cgroup, if plans have 18 ms. 2 to 6% if they have 6 ms, where the gate has 14 to 23%. | The copy's threads wait behind baseline's. |
| `practice/unmodified`: 0.48 | 0.414, simulated, with deep coverage of 4% against 6% | The cost of a call, and lateness |
| The real service: 1.5 times the timeout's gain | **0.45 times** | The governor throttled 41% of requests, with 3 to 5% stolen, and most of the loss is `heavy`'s. |

**The real service** (`bench/realservice/run.sh WORK roomy --arms ebb-twin timeout timeout-idle --seconds 30 --warm 16`), three seeds, with the final code and the guard on. Every arm kept p99, at 1.00 to 1.02, and no request failed.

| Arm | Gain | Deep | Heavy | Stolen |
|---|---|---|---|---|
| Twins | 0.066, 0.144, 0.134 | 11, 21, 13% | 13, 28, 32% | 3 to 5% |
| A tuned timeout | 0.255, 0.257, 0.254 | 12, 11, 13% | 71, 71, 67% | 2 to 3% |
| The same, with idle copies | 0.247, 0.251, 0.247 | 10, 12, 11% | 70, 69, 68% | 2 to 3% |

**The drill** (`bench/twin/drill.py`) follows the guide with the FAISS and LightGBM hosts, in phases of 12 s, with no replica. None of 13,680 requests failed or was wrong, and no twin held back.

| Phase | Deeper lists | p99, ms |
|---|---|---|
| Start; steady | 5%; 33% | 76; 68 |
| Copies killed; steady | 18%; 57% | 64; 65 |
| Copies hung; sidecars hung; woken | 0%; 0%; 60% | 65; 64; 67 |
| Sidecars killed; started again; steady | 0%; 0%; 49% | 64; 69; 66 |

On the shared machine, with about a third of the time stolen and other tests on its cores, the drill served **no deeper list** in three runs, and failed no request. Where I read the logs, the twins had held back as `harmful`, and the dispatcher as `starved`. The guard cannot tell a neighbor's or a hypervisor's delay from its own while it runs too.

A last race of the final code is void, since 31 to 44% of the time was stolen. Shares were 0 to 2%, and p99 ratios 0.6 to 2.5. So the rows below, and the first two above, are from before the last changes.

## The race on four cores

`side=20`, 40 s. The rivals are in `bench/patches/twin-rivals.patch`. The guard was off.

| Design | Privilege | Share | p99 | Waits, without and with |
|---|---|---|---|---|
| **The idle class, a look every 4 ms** | None | 24% | 0.94 | 4.2, 5.0% |
| The same, with slices of 0.1 ms | None | 26% | 0.93 | 5.0, 5.8% |
| Freeze the copy while baseline waits or fills the cores, a look every 0.5 ms | None | 18% | 0.99 | 4.0, 5.9% |
| The same, every 4 ms | None | 20% | 0.94 | 4.2, 5.6% |
| Freeze, and keep a core free | None | 15% | 0.94 | 4.6, 4.5% |
| Freeze, and move the copy to the cores that baseline leaves | None | 18% | 0.97 | 4.0, 5.6% |
| Freeze, and move baseline's stacked threads | Touches baseline | 18% | 1.00 | 2.5, 5.2% |
| A watcher on each core, which pulls the copy's waiting threads | None | 17% | 1.09 | 2.0, 7.1% |
| The same, and baseline's too | Touches baseline | 16% | 1.01 | 1.8, 5.7% |
| **A cgroup of its own, of the least weight** | A cgroup | 31% | 0.89 | 4.3, 5.0% |
| Baseline under `SCHED_RR` | `CAP_SYS_NICE` | 21% | 1.02 | 0.1, 0.1% |
| The gate, for comparison | | 34% | 0.65 | 9.8, 3.3% |

The gate's ratio is low because its naps spread baseline's threads, which the control lacks.

| Other servers | Idle class: share, p99, waits | With freezing |
|---|---|---|
| Its own pool of threads, each call on all four | 20%, 1.10, 5.3 to 11.2% | 11%, 1.01, 5.5 to 9.0% |
| 16 threads, with garbage | 25%, 1.05, 56 to 57% | 7%, 1.11, 60 to 63% |
| Bound by memory | 18%, **1.56** (0.77 to 2.65), CPU a call +14% | 5%, 1.15, +11% |

The two servers that were bound by memory ran side by side, in step, so each also met the other's copy.

**I chose the idle class alone, and recommend a cgroup of its own.** Every design that acts from outside lost harvest, and none clearly won p99. The reason is that looking is itself the harm. Under EEVDF a thread that has just run is often not eligible when it next wakes, so a waiting thread of the idle class is picked first. In a small C program on one core, an idle-class thread that woke every millisecond for 0.1 ms delayed over a tenth of the other's wake-ups by its whole run. A look costs 60 to 170 µs on these VMs. An idle-class sidecar also cannot preempt the copy, so its looks fall on the kernel's ticks, 4 ms apart, whatever it asks for.

Also tried, with tight deadlines, where all designs served 2 to 6%: the sidecar at nice 19 (waits 5.7 to 9.4%), an autogroup of its own at nice 19 (5.9 to 10.2%), and `cpu.idle` (as the least weight). On the shared machine I tried pinning the copy to the cores that baseline had used least, and watchers that only nap so that the kernel balances. Neither shortened a job, though stolen time spoiled those runs.

## One core: what each change gains

`hosts=4,cores=1`, third race, each on top of the one before.

| Design | Share | Late, of all requests | p99 |
|---|---|---|---|
| A new connection for each call | 19% | 21% | 1.05 |
| Kept connections, and no goroutines for a call | 23% | 25% | 1.06 |
| **The dispatcher takes silence for a stuck job** | 30% | 11% | 0.98 |

The last row had 3.2% stolen, and the others about 5%. Variants of it, at 4 to 5%: using the quickest round trip for admission too, 29%; copying only jobs that lie unread, 27%; marking the host blocked and copying nothing, 24%. In another batch, with the governor holding back: less patience 19%, the sidecar at nice 19 18%, slices of 0.1 ms for the copy 20%, a look every 20 ms 21%. Freezing made no difference on one core, at 24 to 25% in all variants of the first race.

## How the guard measures harm

It needs a figure that is small when baseline waits only for itself. A trial of on and off spells would take minutes to see 2%. So at each look it counts baseline's runnable threads that have no core, and charges extra work's CPU time in that interval, up to the wait that the kernel then books.

My first version had no such bound, and convicted a real FAISS host. The second missed ticks that the copy kept with no look inside them: with calls of 1 ms it reckoned 1.5% where waits rose by 7%. The third adds waits that baseline's other threads cannot explain.

A limit of 2% of baseline's CPU is too strict for a call of 1 ms in a request of 60 ms, so it grows with the time that jobs are given, to 10% at most. That rule is reasoned, not fitted.

## Smaller decisions

- **The copy dies with its sidecar** through a pipe whose two ends have `O_ASYNC`, the copy's process group as owner, and `SIGKILL` as signal. `Pdeathsig` reaches only the first process, and a keeper process can be killed too.
- **A shared quota.** The earlier trial's rule, no start over 80% of the quota in 20 ms, still throttled baseline. Here the twin gets only what baseline's busiest period left. That is nothing at 60% of a small quota.
- **Baseline's calls are never seen.** Their mean length comes from the variance of its CPU clock, which a test finds within a factor of 1.5.

## Wrong guesses

- That freezing the copy when baseline wakes would win on several cores. It was the first thing I built.
- That `sched_setattr` gives an idle-class thread a slice. It must be set before the thread enters the class. It then made one core worse (waits 14% against 7%).
- That harm would be the hard part on four cores. On this kernel it is harvest: a job took 5 ms longer than its work at the median, since the copy's threads wait behind baseline's while another core is idle.

## Freezing

`twin race --freezes 100 cores=1 cores=4` times a busy copy from the sending of `POST /reclaim` until none of its threads is runnable.

| Sidecar | One core: median, p90, worst | Four cores |
|---|---|---|
| **Idle class** | 2.1, 4.3, 4.9 ms | 2.1, 4.4, 4.9 ms |
| The copy has slices of 0.1 ms | 2.0, 3.9, 4.8 | 2.1, 4.6, 5.2 |
| Nice 19 | 0.7, 1.0, 5.2 | 0.9, 1.2, 4.6 |

**The target of 1 ms is missed.** A sidecar in the idle class waits for the copy's tick before it hears the notice. At nice 19 it does not, but it doubles the harm that the guard reckons, so I kept the idle class.

## What is not shown

- **Memory bandwidth.** The guard is blind to it, and only the governor stands behind it. Its one bad run had p99 of baseline's call at 1.56, inside requests that hid that.
- **Calls of 1 ms on one core**, at 30% with `side=20`, had p99 of baseline's call at 1.16 to 1.25. A set-up with no twin at all had 1.14, so most of that is the front end's. The gate had 0.98.
- **The third form of the guard** was written after the three races, so their figures do not include its convictions.
- **Spinning.** A pool that spins served nothing, as `full` or because the dispatcher found no spare CPU. The `spinning` verdict has only a unit test.
- **A quota** of 2 on four cores, at 40% and 60% of it, had no throttle, but the twin served under 1%.
- Stock kernels, cgroup version 2, real containers, a user other than root, a gRPC copy, and relays of 0.5.

## Next steps, in order

1. Run the races again with the guard on, three times each, and set its limits from `reckoned` against `waits`. Then repeat the real service with no stolen time, and find why the governor throttles there.
2. Where the twin has a cgroup of the least weight, leave the sidecar in the normal class, and put only the copy in the idle class. The cgroup protects baseline. The sidecar could then freeze within a millisecond, and would not wait behind the copy.
3. Four cores with tight deadlines: a job has 6 ms and loses about 5 to waiting. Trace one job's wake-ups, and try the same on a stock kernel, since this one packs threads onto few cores. `sched_ext`, which it lacks, would put the copy strictly below baseline and let idle cores pull.
4. Cut the sidecar's cost, which is still about 0.5 ms a job. In `practice/unmodified`, simulated, 58% of deep attempts are late, and a shard's call of 0.6 ms costs 0.3 ms more. Send one order's calls to a host together, and have `ebb.Split` make fewer parts for a twin. The simulator's costs for the twin are from before kept connections.
5. See memory bandwidth: compare baseline's CPU rate between the host's own spells with and without extra work.
6. Baseline's calls are reckoned, and are not in `ebb_gate_baseline_calls_total`. `ebb explain` does not show why a twin holds back.
7. Once the twin wins on several cores, advise `proxy --baseline` only for backends that are not bound by CPU.
