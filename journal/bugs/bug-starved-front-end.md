# Nothing answered for a front end that was short of CPU (K3, K5, K10)

**Found by** runs on shared VMs, where [one starved client VM](../at-scale.md) broke latency. The cause was partly unproved.

**How it showed.** It repeats on one machine. One of two client processes gets a CPU quota, or busy neighbors on its core, from 18 s on, in both halves.

```sh
bench/cases/crowded-core ./ebb clients-0 18 quota 0.22 -- \
    bench/scenarios/calm.yaml --hosts 10 --work timed --pairs 1 --no-more-pairs --out out
```

That process uses about 0.16 of a core in the control, and 0.27 with extra work. Runs are on eight cores of a busy 32-core VM, and have one pair unless they say otherwise.
Where the control's clients lag too, the lab calls its windows void, so these are ratios and not verdicts.

Five builds were run: **old** is 0e7484f, **A** holds plans back, **B** also thins tokens, **C** also leaves a sixteenth of plans, and **shipped** returns by doubling and not at 5% a second.

| Trouble | Build | p99 of all requests, treated over control: whole run, worst window | Throttled periods: treated, control | Harvest, gate ignored |
|---|---|---|---|---|
| 1 neighbor | old | 0.99 | | 0.53 |
| 4 neighbors | old | 0.99 | | 0.44 |
| 8 neighbors | old | **1.85** | | 0.38 |
| | A | 1.08 | | 0.36 |
| | C | **1.18** | | 0.34 |
| Quota 0.13 | old | **2.05** | 153, 121 | 0.34 |
| Quota 0.22 | old | **1.82, 2.55** | 101, 4 | 0.48 |
| | A | **1.16, 1.58** | 99, 4 | 0.40 |
| | A, with `--profile` | **1.62, 1.65** | 110, 6 | 0.37 |
| | B, two pairs | **1.13, 1.54** | 54, 11 and 59, 4 | 0.40 |
| | C | 1.02, **1.84** | 43, 14 | 0.44 |
| Quota 0.25 from the start | old | **1.14, 1.37** | 110, 1 | 0.31 |
| | C | **1.13, 1.34** | 61, 4 | 0.40 |
| | shipped, two pairs | 0.99, **1.11** | 60, 5 and 35, 21 | 0.39 |

The shipped build was not run under the sudden troubles. Its first cuts are C's.

**Cause.** Plans and records take a front end 1.6 times the CPU, and a held reply leaves only when its timer gets a core. Quiet periods look at the whole fleet: the starved process went on attempting 45% of its requests to the end.

**Fix.** A process [times its own lateness](../../docs/policy.md#a-starved-front-end), and holds its plans back. Those requests get a sixteenth of their tokens, each weighted to match.

**Tests.** `TestAClientThatIsShortOfCPUStopsStartingPlans` in `internal/client`, and `TestAProcessThatStallsHoldsItsPlansBack` in `choose`.
The root package's cluster ignores stalls: under `-race` one of its tests overloads its own process, and must still get 1,000 attempts.

**Cost.** A timer 100 times a second, in each process that starts plans. Two stalls within a second cost that process about 5 s of harvest, whether or not they did harm.
With no trouble added, that happened in one treated run of the nine that were counted. The standard rig was not run.

**What is left.** The first seconds still break the promise, since two stalls must pass, and outcomes of earlier replies keep coming. A quota that baseline alone nearly fills leaves no room for the SDK's own work either. `TestPlansStopAtAQuotasFirstStall` is expected to fail.
Time that a hypervisor takes should show as stalls too, but could not be brought about here.

**Wrong guesses.**

- That a busy neighbor is enough. Linux favors a process that mostly sleeps, so nothing showed until its fair share was under its need.
- That plans were the whole cost. With none (A) the process was throttled as often, by its records.
