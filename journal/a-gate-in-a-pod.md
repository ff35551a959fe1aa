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
