# Single windows break on one machine (K6, K10, K31, K34, K36): not fixed

**Found by** earlier runs of the lab: [`moving-tail` and `dispatcher-faults`](../every-scenario-once.md), [mass reclaims](../one-bad-window.md), [shared cores](../threads-on-many-cores.md) and [the full size](../at-scale.md).

**What was tried.** Each was run on eight cores of a busy 32-core VM at 8d1a346, with burn: `ebb lab run SCENARIO --hosts 5 --no-more-pairs`. That is 300 requests/s, so a window says little, and none of this cancels an earlier failure.

| For | Scenario and options | Pairs | Latency | p99 over the control's: whole run, worst window |
|---|---|---|---|---|
| K6 | `moving-tail --duration 22` | 3 | Within chance | 1.04, 1.10 |
| K10 | `dispatcher-faults --duration 41` | 1 | Within chance. No lag as the relay returned. | 1.00, 1.20 |
| K31 | `mass-reclaim --no-detection --duration 90` | 1 | **Broken** from 19 to 24 s | 1.02, 1.25 |
| K34 | `calm.yaml` at a load of 0.4, under `crowded-core serving-0 0 busy 1` | 1 | Holds | 0.90, 1.06 |
| K45 | `bench/scenarios/serving-stall.yaml` | 1 | Within chance | 0.94, 1.13 |
| | The same, with two more | 3 | Inconclusive: 6% of windows were void | 0.95, 1.08 |

No request failed, and every other promise that was exercised held. `serving-stall` is new, and passes in the simulator at 25 hosts, with three pairs and a worst window of 1.034.

**The broken window** came before any event. Its 26 slow requests fell in two spells of queueing that the control had too, and were 8 to 32 ms slower than there. Over half had attempted nothing, and none was picked up late.
So neither holds nor the front end did it. A host that is busy for a second turns a loss of 2% into 20 ms. That may be the cost of messages about extra work, or stolen time, and one pair cannot tell which.
K6's window was in an overload too.

**K36 repeats in the simulator.** In `ebb lab sim lab/soak/full-size.yaml --hosts 3000 --round-trip 2ms --pairs 1`, deep attempts rise 1.215 times after the notice, against a check of 1.15. Every promise holds, with a worst window of 1.013. That was [a miscount](bug-switched-plans-not-counted.md).

**Not tried.** Hosts with several cores, which do not fit beside the rig, a gate's quota that changes, and real runs at full size.

**Test.** None, since no cause is known.

## `moving-tail` on the standard rig, before these fixes

`ebb lab run moving-tail --pairs 1 --no-more-pairs`, then twice with `--add`, alternating 48a21cb and 0e7484f on one 32-core VM. **Both were inconclusive on latency.**
The VM's host was short of CPU in the first pair of each, and in 48a21cb's second, so the harvests do not compare the commits.

| Commit | Harvest after 1, 2 and 3 pairs | Seconds that the VM waited for a CPU, in each pair |
|---|---|---|
| 48a21cb | 0.053, 0.208, 0.331 | 968, 143, 1 |
| 0e7484f | 0.269, 0.417, 0.463 | 193, 16, 1 |
