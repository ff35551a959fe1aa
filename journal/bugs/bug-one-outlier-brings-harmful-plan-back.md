# One wild outcome blinded the controller

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** One outcome of 86,400 among tens brought a withdrawn plan back to 85% of requests. One of 1.8e12 (one-outcome-blinds-controller) kept a harmful plan from being withdrawn, through a restart.

**Cause:** Nothing bounded outcomes, and no stretch was taken to be quieter than the whole history. The outcome also entered the segment's baseline curve.

**Fix:** The running estimate clips outcomes to two widths beyond their usual range, the median extremes of nine windows. Stretches that are louder than today's range allows are left out when it is read, and a curve outside the range starts again. That also heals a saved state that is already spoilt. `ebb value` clips nothing. [Withdrawals stick](bug-harmful-plan-returns-by-default.md).

**Test:** `TestWildNumbersSpoilNoStoredEstimate` and `TestAGrossEffectOnFewRequestsIsNotTakenForWild` in internal/value/uplift.

**Tried first:** windows that start at 4 numbers, to know the range early. They clipped ordinary data, and moved the estimates that an old release's log replays to.

**Cost,** with the other changes to the running estimate:

| | Before | After | Command |
|---|---|---|---|
| Harvest, `steady` | 0.657 | 0.657 | `ebb lab sim --pairs 9 --no-more-pairs` |
| Harvest, `value-drift` | 0.623 | 0.619 | the same |
| Harm stops: median, 9 in 10, worst | 14, 19, 136 s | 16, 24, 43 s | `go run -C bench ./estimators` |
| Surplus with wrong hints and noise 20 | 166 | 140 | the same |
| One record, one estimator | 198 ns | 452 ns | `go test -bench Observe ./internal/value/uplift` |

With 3 pairs on an earlier base, `steady` went from 0.660 to 0.645, under its 0.65, and `value-drift` from 0.634 to 0.604. On the base above, 3 pairs gave 0.656 to 0.657 and 0.622 to 0.611.

**Left:** a caller that never stops posting wild outcomes sets the usual range. Tokens name no caller.
