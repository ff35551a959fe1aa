# A gate in a pod

**Problem.** A reviewer, which is a model, gave the gate's readers the counts of a 4-core pod on a 64-core node. A loss of 20% to the hypervisor read as 1.25%, the neighbors' loss of 5% read as the pod's own, a starved pod was never squeezed,
and a pod that requested 4 CPUs announced 64. The quota was read only at the start. Work that calls `sched_yield` took 3% of a core from a neighbor in its own scheduling group, and 50% from one in another.

## Measuring the pod

| Source | Verdict |
|---|---|
| The cgroup's `cpu.pressure` | Not built. It needs cgroup v2, says nothing of stolen time, and counts the process's waits for its own threads. |
| The cores of the affinity mask | Right for a VM or a cpuset, and used there. Most pods have the whole node's mask. |
| Each thread's `schedstat`, and the core on which it ran last | **Chosen.** `pod.Interval.Own` turns these into the counts that a machine of the pod's size would show, so the rules for stolen time and squeezes are unchanged. |

Weighting each core's share of stolen time by our use of it looks simpler, but a hypervisor steals only from a busy core. A pod that wanders over an idle node would still read a sixteenth of its loss. So the loss is taken per second of a core's busy time.
A reading takes 123 µs, twice a second (`go test ./gate -run '^$' -bench ReadMachine`, 3 cores of a busy 32-core Xeon VM). It grows with the number of threads.

## Taking only what was given

| Option | Verdict |
|---|---|
| Put extra work in an idle-class cgroup | Not built. A pod cannot write to its cgroup, and goroutines move between threads. |
| Sleep in `Yield` after a long yield | Not built. The job is then late, and its CPU is wasted. It is better not to admit it. |
| Count the limit, or else the request, as the cores | **Chosen.** The request is read from the cgroup's weight, and only in Kubernetes: elsewhere a weight is no number of CPUs. |
| With neither, halve the share while neighbors compete | **Chosen.** In a real cgroup, beside a busy process on the same core, a replica's use in successive half seconds was 0.34, 0.50, 0.38, 0.07, 0.05 and 0.01. |

Runtimes convert a request to `cpu.weight` by one of two formulas. Taking the roundest request that fits either is right for all whole requests up to 128 CPUs except 15 and 35 under the older formula, which read as 9 and 25.

## Following a resize

Baseline is counted without a lock, against thresholds that must not move while calls are in flight. So the thresholds stay, and each core that has gone counts as one more call.
The gate announces its new size by connecting again, which needs no new message.

## Checks

`EBB_TEST_CGROUP=/sys/fs/cgroup/cpu go test ./gate -run Cgroup` ran as root under cgroup v1. That machine has no CPU controller in v2, so v2 is tested only against files. No real pod was run, and stolen time is tested only with made-up counts.

## Three misreadings, mended in 0.6

A tester, which is a model, found the first and the last.

**A cpuset that shrinks.** The count of cores was at least `runtime.NumCPU`, which is fixed at the start, in case the calling thread was pinned. It is now the union of that thread's mask and the first thread's. A gate that grows from one core also begins to watch its heap.

**A container's own `/proc/stat`.** LXCFS numbers cores from 0, and may list only as many as the quota, while the mask has the machine's numbers. A gate on cores 8 to 11 read none, and one on 2 to 5 read half of its own.
A machine lists every core of the mask, so a list that lacks one is a view, and all of it is read. Its idle time can stand still (lxcfs issue 500), so time that is not accounted for is idle. Its counts can be reset (issue 513), and that interval is dropped. This is tested only against files.

**Requests such as 1500m.** A weight of 59 is 1500m by the older formula and 500m by the newer, and nothing in the container says which. So no reading is right for both.

| Option | Verdict |
|---|---|
| The roundest, as before | 1500m and 2250m had no extra work. Five requests gained cores, unguarded. |
| Whole and half CPUs first, and then the least that allows extra work | 50 of 208 requests lost cores under the older formula. |
| The Downward API | It is exact, but is an option, and `Cores` is one already. |
| **The roundest that allows extra work, and where it may be less, the check for neighbors** | **Chosen.** The guess then only sizes the gate, and a measurement protects baseline, as in a pod with no request. |

Of 208 requests up to 16 CPUs, 23 now lose cores under the older formula, against 34. None loses all, and the least is 3700m. Under the newer, 15 read too high, against 5, and nine of those are under one CPU. All 15 give way to neighbors.
`TestEveryRequestOfACPUOrMoreHasExtraWorkAndNoneTakesANeighborsUnawares` checks every step of 50m under both.
