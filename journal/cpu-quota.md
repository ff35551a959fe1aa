# Extra work under a CPU quota

**Problem.** The gate counted `GOMAXPROCS` cores, which is the quota rounded up, and halved its share when slices of extra work ran long. `bench/quota` tried that
under real quotas, with runs of 10 s:

| Quota | Extra work | p99, on over off | Cores harvested | Throttled periods of 100 |
|---|---|---|---|---|
| 4 | allocates flat out | 1.04, 1.05, 1.09 | 0.07 to 0.15 | 0 |
| 2.5 | the same | **1.16, 1.43, 1.48** | 0.17 to 0.45 | 1 to 17 |
| 1.5 | the same, for 15 s | 1.07, **1.11, 1.24** | 0.11 to 0.22 | 5 to 22, of 150 |
| 4 | only computes | 0.99 | 0.95 | 0 |
| 2.5 | the same | 1.06 | 0.75 | 1 |
| 1 | the same | **1.22** | 0.26 | 18 |

There were two causes. Extra work filled cores that the quota did not pay for. And it caused 3 to 6 collections a second at 2.5 CPUs, against one in ten seconds
without it. The guard did react, but left the share at 0.2 to 0.4: a collector on other cores makes few slices long, and a guard that recovers until it is hurt
again keeps hurting the slowest 1% of calls.

**Options.**

| Option | Verdict |
|---|---|
| Document what to set | The default stays unsafe. |
| Back off when `cpu.stat` shows throttling | Not built. It acts after the harm, and the run at 1.16 was throttled once. |
| Back off on the collector's CPU time | Not built. It cannot tell whose garbage it is, so a service that allocates much in baseline would harvest nothing. |
| Count whole CPUs, and budget extra work's bytes | Chosen. The two were built and measured together, not apart. |

**Choice.** The gate reads the quota itself and rounds it down. Ten times a second it reads the bytes allocated and the collector's CPU time. Intervals with no
extra work give baseline's own rate, the rest is extra work's, and the share is set so that collecting it takes 0.5% of the host. That follows the bytes, so it
acts before the collection. The 0.5% is half of the 1% of calls that a p99 ignores; no other value was tried. Hosts of one core are left as they were.

[The figures](#results) are now 0.95 to 1.06. With baseline itself causing three collections a second, the gate still harvested 0.7 to 0.9 cores.

**What it costs.** At 2.5 CPUs, work that only computes fell from 0.75 cores to about 0.16, since it now runs only while no baseline call does. The one run before
was within the limit, so a rule that spends the fraction may exist. At 4 CPUs, allocating work fell from about 0.1 cores to 0.01, though it had passed narrowly.

**What misled.** The first runs after the change, of 10 s, gave 0.93 and 1.10 at 2.5 CPUs, 0.96 and 1.03 at 4, and 1.03 and 1.11 at 1.5, with under 0.01 cores of
finished extra work. A p99 of 1,500 to 2,500 calls rests on about 20 of them, so noise is the likely cause. The published runs are of
25 s or 15 s, on the same code. Three pairs with a live heap of 1 GiB gave 1.00 to 1.02 and prove nothing: no collection fell inside a run, and next to no extra work finished.

## Results

In these runs baseline is open loop, with calls of 4 ms that use 40% of the quota, and the live heap is 64 MiB. More extra work is offered than fits.
Each ratio is one pair of runs, with extra work off and then on, measured after 5 s of warm-up. 8-core AMD EPYC VM, cgroup v1; v2 is tested only against files.
They were made before version 0.1, when clients sent work straight to gates, and have not been repeated with a dispatcher.

```sh
go build -C bench -o ../bin/ ./quota && sudo bin/quota --cgroup /sys/fs/cgroup/cpu --cpus 2.5 --for 25s
```

| Quota | Extra work | Baseline's p99, on over off | Cores of finished extra work | Arguments |
|---|---|---|---|---|
| 4 | allocates flat out | 0.99, 1.00, 1.01 | 0.01 | `--for 25s` |
| 2.5 | the same | 0.95, 0.99, 0.99 | under 0.01 | the same |
| 1.5 | the same | 0.96, 1.00, 1.02 | under 0.01 | the same |
| 4 | only computes | 1.00, 1.01, 1.01 | 0.9 to 1.0 | `--computing` |
| 2.5 | the same | 1.00, 1.01, 1.04 | 0.14 to 0.19 | the same |
| 1 | the same | 0.98, 1.02, 1.02 | none | the same |
| 4 | the same, and baseline allocates 200 MiB/s | 1.03, 1.05, 1.06 | 0.7 to 0.9 | `--computing --litter-kb 512` |

Work that allocates flat out is made safe by being all but shut out. The rare, long collections of a heap of gigabytes have not been measured.
