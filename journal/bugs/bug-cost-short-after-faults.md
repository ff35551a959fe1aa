# A plan's cost is short after faults

**Found by** a tester, which is a model: counts of cost were 19 to 27% short after faults.

**How it showed.** Three servers, a gate and a client ran as processes, at 300 requests/s, with a fault every 9 s, six times. The truth is the gates' own `ExtraCPU` and the client's log. One run each:

| Fault | Cost counted | Replies counted with it | Net value | True net value |
|---|---|---|---|---|
| None | 100% | 100% | -8.9 (-9.2 to -8.7) | -9.0 |
| The leading controller is killed | 90% | 89% | 5.3 (-4.5 to 5.5) | -3.3 |
| A server is paused for 3 s | 90% | 89% | 2.6 (-7.7 to 2.9) | -6.3 |
| The gate is killed | 98% | 100% | -2.2 (-2.5 to -1.9) | -3.8 |

**Cause.** Reports are not sent again, and a leader saves its totals every 2 s.

- A server's fault loses cost and replies together. The net value's interval [allows for that](bug-rollback-forgets-cost.md), and held the truth. Past a quarter there is no net value. Uplift does not use cost.
- A gate that ends loses its work since its last report, here 0.3 s of it each time. Its replies are still counted, so nothing allows for it. That took a gate with a life of 9 s and outcomes with almost no noise. For a life of ten minutes it would be 0.05%.

**Ruled out.** `ExtraCPU` lost nothing when it moved from `Done` to `account`. A job's time grows only there, by the same sum, and `Done` begins with `account`. With no fault it matched the controller's total, 58.77 s.

**Fix, for a gate that drains or closes.** `Drain` and `Close` send a last report and wait up to 100 ms for its answer. `Close` counts the jobs that it cuts short. The tests are `TestAGateThatEndsHasReportedAllItsWork` and `TestWorkThatCloseCutsShortIsReported`.

**Left.** A gate that is killed loses up to half a second of work. Counting at the dispatcher would recover the jobs that were answered, and was not built. No design recovers the rest: only the gate knew how long its unanswered jobs had had a core.
