# Withdrawing a plan only on proof

**The problem.** The controller withdrew a plan once a 95% interval fell below zero, and it looked every second, in every segment, at windows chosen for looking like a change.
A study by a model found helpful plans withdrawn in 16 of 70 first hours. A plan that made people watch longer was withdrawn too, because its outcomes came later.

**The design.** The running estimate still sets prices. A separate test, in `uplift/harm.go`, must agree before a withdrawal.

- Outcomes are filed by the time of their request, in cohorts. Each arm's delays are measured against the requests old enough to have shown them.
- Nothing is judged until the last doubling of the wait adds under 5% of outcomes. Then a cohort counts once 90% of its outcomes should be in.
- The statistic is self-normalized as in Delyon (2009), so its tail does not rest on a normal approximation, which is poor for clicks on a 2% holdout.
- The threshold is a union bound over window sizes, a day's starting points and the plan's segments. The baseline line and the delays are fitted from the same records, so the 2% is not a theorem, and was checked by trial.

**Results**, from `go test -run xx -bench Withdrawals/NAME -benchtime RUNSx ./internal/value/uplift`. Both rules see the same records. The share that is treated stays fixed; in a cluster, prices would first take traffic from a bad plan, which delays the proof.
Hours are looked at every 4 s, and days every minute.

| Trial | Runs | 95% interval | With the bound |
|---|---|---|---|
| `helpful-hour`: clicks 5% to 5.15%, 1,500 requests/s | 70 | 14 withdrawn | 0 |
| `harmless-day`: no effect, 4 segments, 40 requests/s | 100 | 93 withdrawn | 0 |
| `skewed-day`: no effect, lognormal and late outcomes, 2% holdout | 50 | 0 withdrawn | 0 |
| `loses-a-fifth` of clicks from the start: median time to catch | 30 | 24 s | 40 s |
| `loses-later`: the same after ten good minutes | 30 | 24 s | 80 s |

One simulated pair of `value-drift` met both checks: 0.011 (at most 0.05) and 10.8 (at least 1.5).

**Considered, and not built.**

- Two margins in place of one ignores how many segments and windows are tried.
- One confidence sequence over the plan's whole life would take days to see harm that follows a good week.
- A fixed wait for outcomes is an option that users would have to get right.

**Wrong guesses.**

- At first only records that count as evidence opened a cohort. Where a missing outcome is unknown, notices do not count, so no harm was ever proven. An existing test caught it.
- At first any window could prove harm, so a plan that had recovered stayed one unlucky interval from withdrawal. Windows now stop at the last change.

**Left.** A plan returned on a 95% interval, and [now needs more](bugs/bug-withdrawn-plan-returns-by-luck.md). Prices use outcomes as they arrive, so late ones make a new version look less good for a while.

**Cost.** `BenchmarkObserve` took 426, 455 and 483 ns a record, against 367, 369 and 459 in 0.3, run alternately on a busy machine. The ledger's intake was not measured again.
The first two trials in the table ran before windows stopped at the last change, which can only remove withdrawals.

## Measured again for 0.5

The same command, after verdicts came to weigh the served replies. "Crowded" is [the least detail](bugs/bug-guardrails-overrun-ledgers-memory.md) that a cell keeps, as among thousands.

| Trial | Usual | Crowded |
|---|---|---|
| `helpful-hour`: withdrawn | 0 of 70 | 0 of 10 |
| `harmless-day`: withdrawn | 0 of 30 | 0 of 100 |
| `skewed-day`: withdrawn | 0 of 50 | Not run |
| `loses-a-fifth`: median time to catch, of 30 | 40 s | 40 s |
| `loses-later` | 80 s | 96 s |

A run of 100 usual `harmless-day`s was cut off by its time limit, with no result. No withdrawal in the 80 usual days agrees with 2% a day, but alone shows only that the rate is under about 4%.
`go run -C bench ./estimators shipped 'shipped, missing is zero'` stops harm in a median of 16 and 46 s, as before. The worst runs took 43 and 136 s.
All of these treat a fixed share of requests. Where most are only explored, [proof takes longer](bugs/bug-targeted-plan-escapes-guardrail.md).
