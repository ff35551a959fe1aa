# The governor gave new work a second test at full rate

`TestTheLimiterKeepsP99WhenClientsAreTheBottleneck` began to fail after an unrelated change to how a cap's refusals are counted. Its one seed had been passing by luck.
Over 12 pairs of that workload, p99 from 15 to 30 s was over the limit in none for 0.3 (at worst 1.03), and in 5 for the governor (at worst 1.74).

When a slowdown goes in a probe, the governor brings the plan back whole to see whether it returns, and it often misses the return. The safe start of 0.3 held new work back at once.

| Tried, on those 12 pairs | Over the limit | Worst |
|---|---|---|
| No change | 5 | 1.74 |
| Convict a plan that had just grown, with no second test | 4 | 1.31 |
| The same, leaving an eighth and not a quarter | 3 | 1.30 |
| Let no excuse cover the relapse of such a plan | 5 | 1.59 |
| A round of quiet periods whenever growth meets a slowdown | 5 | 1.75 |
| **Give up growth that has not settled, and rest 20 s** | 3 | 1.29 |

I took the last, since it leaves settled work alone. It acts only when most cells have seen the trouble.
On 24 pairs that were not used to choose, those over the limit fell from 14 to 7, and the worst from 2.09 to 1.65. **That is still worse than 0.3**, and
`TestEveryStartOnBusyClientsKeepsP99` shows it. The likely cause, not proved: the first 3 s count as usual although plans already run in them.

In two simulated pairs each, `steady`, `mass-reclaim` and `bottleneck-shift` were unchanged, and `moving-tail` fell from 0.541 to 0.519.

**Since then.** That rule held back 9 of 200 healthy starts, and still broke 24 of 96 busy ones. [A regression](../safe-start-by-regression.md) has replaced it. The first 3 s were only a part of the cause: the governor's own messages were another.
