# A twin for servers that cannot yield

## The problem

Reserved hosts run FAISS, LightGBM or ONNX Runtime, which cannot call `gate.Yield`. `ebb proxy --baseline` served about 1% of requests there, and put Ebb in baseline's path. An earlier trial by a model found that a second copy under `SCHED_IDLE` works on one core, and that on four it served 1 to 5% of the spare CPU and raised p99 by up to 1.7 times.

The targets, at 60% load, were 40% of the spare CPU in served replies on one core with p99 within 1.05, and 25% on four cores.

## Method

`bench/twin race SETUP...` runs real plans through a relay, against a Go HTTP server, with Poisson calls of 4 ms. Spells of 1 s with and without extra work replay the same calls. *Share* is the part of the spare CPU that reached served replies. *Waits* is how long baseline's threads waited for a core, over their CPU time. `side=20` gives each request a 20 ms wait besides, so that plans have about 18 ms in place of 6. p99 is that of whole requests. In the first races, from "The race on four cores" on, it is that of baseline's own call.

The later figures are from ten cores of an AMD VM of 32, whose others ran simulations, with two set-ups side by side. Its stolen time ranged from 0 to 30%, and harvest follows that, so compare only set-ups that ran together.

The first races were on a quiet VM of 32 cores, with six set-ups side by side, on a 7.3 kernel that is not a stock one. **Each is one run of 24 to 40 s. A p99 ratio is good to about ±0.05 on one core and ±0.08 on four.** In the third race 1 to 5% of the time was stolen, which made the governor hold back, so compare its rows only with each other.

## Where it stands

With [the coin](a-coin-for-the-twin.md) and the fleet's trial on. Each run is `--warmup 16s --for 56s`, on a new seed. No request failed in any race.

| Target | `SETUP` | Share | p99 | Stolen |
|---|---|---|---|---|
| One core: 40%, p99 within 1.05 | `hosts=4,cores=1` | 49, 43, **20%** | 1.04, 0.96, 1.01 | Under 1% |
| | The same, `--always` | 40, 50, **23%** | | Under 1% |
| Four cores: 25% | `side=20,place=idle` | 31, 30, **24%** | **1.09**, 0.99, 0.86 | 2, 2, 6% |
| | The same, with a looser limit that it did not reach | 36, 32, 45% | 1.00, 1.04, 1.03 | 1, 2, 0.4% |
| | The same, `--always` | 39, 48, 30% | | 0.2, 0.1, 1.5% |
| | `side=20`, with no cgroup | 27, 23, 21% | **1.06**, 1.03, **1.16** | 2, 2, 6% |
| | `place=idle`, where plans have 6 ms | 17, 12, 10% | 1.04, 1.02, 1.04 | 0.3, 0.7, 1% |
| | `cores=4`, the same with no cgroup, on an earlier build | 9, 10, 11% | **1.06, 1.06, 1.21** | 2% |

- In the two low runs on one core the fleet's trial throttled 66% and 31% of requests, though p99 was 1.01 in the first. About one start in four stayed low like that. Three earlier runs gave 49, 35 and 33%, with 0.2, 4 and 2% stolen, beside the gate's 59, 42 and 46%.
- With no cgroup, a twin on four cores adds about as much to baseline's waits as its limit allows. The guard had it keep a core free in two of the three runs.
- With 6 ms for a plan, 25% is missed, by the gate too. The next section shows why.

## Where a job's time goes

`--always offer=0.1,side=40`, so that jobs seldom wait for each other and few are late. A job is 4 ms of work, which is the limit. Cells have the median, p90 and p99 in ms, from one run of 10 s with at most 1.1% stolen.

| Four cores | Until its handler begins | In it, beyond its work | From there to the plan |
|---|---|---|---|
| The idle class | 4.6, 16, 31 | 2.6, 12, 22 | 0.7, 3.8, 11 |
| An idle cgroup, steered | 4.7, 16, 28 | 1.5, 8.7, 17 | 0.7, 3.7, 10 |
| The gate | 3.6, 16, 24 | 0.3, 7.0, 18 | 0.4, 0.7, 2 |

**Most of it is the wait for a core that baseline leaves, and the gate has that too.** So with 6 ms for a plan, even the gate serves only 14 to 23%.

A trace of the kernel's `sched_switch` and `sched_wakeup` on the four cores (`perf record -C`, 4 s, `side=20`) shows the rest:

| Finding | In 4 s |
|---|---|
| The copy's threads ran, and waited while another core was idle | 2.0 s and 2.6 s |
| The main cause: baseline takes the copy's core though another is idle, and nothing pulls the copy there | 800 times, 2.5 ms each |
| An idle-class sidecar that wakes on the copy's core waits for it | 1 to 2 ms, against 0.04 to 0.4 in the normal class |
| Baseline waits behind its own threads, without and with a twin | 0.12 s and 0.37 s |
| Baseline is preempted by the copy or the sidecar, which had waited behind it | 0.17 s |

## What the trace suggested

Each row is pairs that ran side by side, for 16 to 24 s, with a guard that never convicts. The switches are in `bench/patches/twin-switches.patch`. Shares are in percent.

| Change | 18 ms or more | 6 ms | Added waits | Kept |
|---|---|---|---|---|
| In an idle cgroup, the sidecar in the normal class | 15 to 17, 18 to 19, 18.5 to 18.3 | 3.3 to 5.5, 8.2 to 6.7 | A third less, in four of five | Yes |
| There, also **steer**: each millisecond, move the copy's waiting threads to free cores | 42 to 47, 31 to 39, 18 to 23 | 5.0 to 6.0, 9.4 to 10.8 | The same or less | Yes |
| Steer from the idle class | 24 to 23, 23 to 23, 12 to 12 | 9.5 to 8.7 | About the same | No |
| The normal class with no cgroup; with steering | | 14; 21, each in a run with little stolen | **10%; 15%**, and p99 1.17; 1.7 | No |
| The normal class in a cgroup of the least weight | 30 to 29 | 17 | **6 to 11%** | No |
| Look every millisecond while baseline has all cores | 8.2 to 7.9 | 10.8 to 8.7, 3.8 to 5.2, 2.7 to 2.1, 4.9 to 6.2 | The same | No |

**My wrong guess was that the least weight is as good as `cpu.idle`.** The kernel takes a core for idle only if all on it is in the idle class or an idle cgroup. Otherwise baseline's thread wakes behind another of its own. So in Kubernetes, which sets only weights, the sidecar stays in the idle class.

## The sidecar's cost

A profile showed two faults. Overlapping calls closed each other's connections, so two in five dialed anew. And each ordinary system call woke Go's monitor thread, which took 17% of the samples, and now takes 2.5%.
With both put right, all of the sidecar's CPU over its jobs fell from 895 to 778 µs, and from 1,006 to 711, in two pairs with 4% stolen. With none stolen it is about 550. What is left is flat: looks are 22%, and three writes 18%.

## `practice/unmodified`

The simulator now charges a twin's call 450 µs, and not 260. It gives 0.400, 0.411 and 0.399 on seeds 911 to 913, with deep coverage of 2 to 3%. **The target of 0.48 is missed, and the sidecar is not what stands in the way.** On the scenario's own seed:

| Variant, at 260 µs | Harvest | Deep coverage |
|---|---|---|
| As it was | 0.42 | 3.9% |
| Calls cost nothing, which bounds what sending an order's calls together could gain | 0.42 | 5.5% |
| The same, and the sidecar knows at once of each free core | 0.42 | 6.3% |
| The same, and it copies jobs three times as soon | 0.42 | 6.8% |
| Every job is copied at once | 0.41 | 4.7% |
| Two parts at most; one job more than there are free cores | 0.40; 0.40 | 3.4%; 3.8% |
| **Servers that yield, with gates** | 0.37 | 1.4% |

A deep plan is 24 ms of CPU in a chain of three stages, in four parts, on hosts that are 60% busy, and baseline's whole p99 is 27 ms. Over half of its attempts are late in every variant, and what it gains it partly takes from `heavy` on the replicas. So I did not build the joining of calls. The scenario has not run on real processes, which takes 32 cores.

## The real service and the drill, with the first guard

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

The real service was run again on a quiet VM, still with that guard. Twins gained 0.246, 0.238 and 0.253, and the timeout 0.284 and 0.279, which is **0.87 times**, against a target of 1.5. With `heavy` worth 0.32 and `deep` 0.26, and one plan for a request, even full coverage is 1.14 times the timeout's gain.
[The coin's entry](a-coin-for-the-twin.md) has the drill with the present guard.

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

## How the first guard measured harm

[A coin](a-coin-for-the-twin.md) has replaced it. It needed a figure that is small when baseline waits only for itself. A trial of on and off spells would take minutes to see 2%. So at each look it counts baseline's runnable threads that have no core, and charges extra work's CPU time in that interval, up to the wait that the kernel then books.

My first version had no such bound, and convicted a real FAISS host. The second missed ticks that the copy kept with no look inside them: with calls of 1 ms it reckoned 1.5% where waits rose by 7%. The third adds waits that baseline's other threads cannot explain.

A limit of 2% of baseline's CPU is too strict for a call of 1 ms in a request of 60 ms, so it grows with the time that jobs are given, to 10% at most. That rule is reasoned, not fitted.

## Smaller decisions

- **The copy dies with its sidecar** through a pipe whose two ends have `O_ASYNC`, the copy's process group as owner, and `SIGKILL` as signal. `Pdeathsig` reaches only the first process, and [the keeper](bugs/bug-twin-loses-orphans.md) can be killed too.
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
| **The normal class, in an idle cgroup**, three runs of 200 | 0.7 to 0.9, 0.9 to 2.1, 1.6 to 11 | 1.0 to 1.1, 1.3 to 2.1, 3.1 to 7.5 |
| The idle class, on that busier VM | 3.0, 5.4, 12 | 3.1, 6.4, 17 |

These times include the call's round trip, and the reading of `/proc` that sees the freeze. **The target of 1 ms is about met at the median in an idle cgroup, and missed otherwise.** A sidecar in the idle class waits for the copy's tick before it hears the notice. At nice 19 it does not, but it doubles the harm that the guard reckons, so I kept the idle class.

## What is not shown

- The races kept connections to the copy, which [a twin no longer does](one-call-for-a-connection.md).
- The races are from before the twin checked its ports for as long as it runs, which takes up to 0.5% of a core.
- **Calls of 1 ms on one core**, at 60% with `side=20`, served 27%, with p99 at 1.075, in one run.
- **A quota** of 2 on four cores, at 40% and 60% of it, had no throttle, but the twin served under 1%.
- **Timings on a stock kernel.** The twin's tests passed on Debian's 6.1 with cgroups of version 2, under emulation, where times mean nothing.
- A real pool that spins: the test's copy spins without end. The cost of a gRPC copy. Kubernetes and systemd themselves, and relays of 0.5.

## Next steps, in order

1. Repeat the races on a machine with nothing else on it, and run `practice/unmodified` on real processes.
2. Let a twin that has the least weight make an idle cgroup inside its own, where that is writable, and measure whether the kernel then takes its cores for idle.
3. With 6 ms for a plan, only more time or a core kept free helps. `sched_ext` could keep baseline off the copy's core while another is idle.
4. Baseline's calls are reckoned, and are not in `ebb_gate_baseline_calls_total`.
