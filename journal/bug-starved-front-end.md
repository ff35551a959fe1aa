# Nothing answered for a front end that was short of CPU (K3, K5, K10)

**Found by** runs on shared VMs, where [one starved client VM](at-scale.md) broke latency. The cause was partly unproved.

**How it showed.** It repeats on one machine. One of two client processes gets a CPU quota, or busy neighbors on its core, from 18 s on, in both halves.

```sh
bench/cases/crowded-core ./ebb clients-0 18 quota 0.22 -- \
    bench/scenarios/calm.yaml --hosts 10 --work timed --pairs 1 --no-more-pairs --out out
```

That process uses about 0.16 of a core in the control, and 0.27 with extra work. Runs are on eight cores of a busy 32-core VM, and have one pair unless they say otherwise.
Where the control's clients lag too, the lab calls its windows void, so these are ratios and not verdicts.

| Trouble | Build | p99 of all requests, treated over control | Throttled periods of about 160: treated, control | Harvest, gate ignored |
|---|---|---|---|---|
| 1 neighbor | 0e7484f | 0.99 | | 0.53 |
| 4 neighbors | 0e7484f | 0.99 | | 0.44 |
| 8 neighbors | 0e7484f | **1.85** | | 0.38 |
| 8 neighbors | No plans | 1.08 | | 0.36 |
| Quota 0.13 | 0e7484f | **2.05** | 153, 121 | 0.34 |
| Quota 0.22 | 0e7484f | **1.82**, worst window 2.55 | 101, 4 | 0.48 |
| Quota 0.22 | No plans | **1.16**, worst window 1.58 | 99, 4 | 0.40 |
| Quota 0.22, with `--profile` | No plans | **1.62** | 110, 6 | 0.37 |
| Quota 0.22, two pairs | Fixed | **1.13**, worst window 1.54 | 54, 11 and 59, 4 | 0.40 |

**Cause.** Plans and records take a front end 1.6 times the CPU, and a held reply leaves only when its timer gets a core. Quiet periods look at the whole fleet: the starved process went on attempting 45% of its requests to the end.

**Fix.** A process [times its own lateness](../docs/policy.md#a-starved-front-end), and holds its plans back. Those requests get a sixteenth of their tokens, each weighted to match.

**Tests.** `TestAClientThatIsShortOfCPUStopsStartingPlans` in `internal/client`, and `TestAProcessThatStallsHoldsItsPlansBack` in `choose`.
The root package's cluster ignores stalls: under `-race` one of its tests overloads its own process, and must still get 1,000 attempts.

**Cost.** A timer 100 times a second, in each process that starts plans. Two stalls within a second cost that process about 6 s of harvest, whether or not they did harm.

**What is left.** The first seconds still break the promise, since two stalls must pass, and outcomes of earlier replies keep coming. A quota that baseline alone nearly fills leaves no room for the SDK's own work either.

**Wrong guesses.**

- That a busy neighbor is enough. Linux favors a process that mostly sleeps, so nothing showed until its fair share was under its need.
- That plans were the whole cost. With none ("No plans" above) the process was throttled as often, by its records.
