# With rare or skewed outcomes, a harmful plan was shown as a sure gain

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** With clicks at 2% and 20 to 150 held-out requests, half of the 95% intervals missed the truth, nearly all on the flattering side.

**Cause:** The held-out arm carries nearly all of the error, and its variance came only from its own few outcomes. With no click among them it was zero.

**Fix:** The smaller arm is taken to be no quieter than the larger says, as far as luck could explain the gap. For skewed amounts that is scaled by the squared ratio of the means. No interval is given until the smaller arm *expects* 10 outcomes other than the usual one. The sticky table has the same rules, and needs about 10 users a side: with three, 50 of 57 intervals had held.

**Test:** `TestPrintedIntervalsHoldTheTruthForEveryKindOfOutcome` and `TestAFewUsersAreNoStickyHoldout` in internal/value/uplift. Before the fix, the first gave 178 of 390 for clicks, and 303 of 395 for lognormal outcomes.

**Tried first:**

- Giving an interval once the arm had *seen* 20 events. Near that threshold it printed 2 rows of 400, and both missed.
- The larger arm's variance as it is. Where a plan took nine tenths of a lognormal outcome, 79% held; with the scaling, 93%.
- No limit on what is borrowed. Where the plan itself adds variance, 98.2% held, which an existing test refuses. A limit by the largest outcome did not bind; one by kurtosis gives 98.0%.

**Cost:** clicks at 2% need 500 held-out requests for a row, and more if the plan removes most of them. Lognormal intervals are wide: 97 to 100% hold. Outcomes that are all equal give no interval, so one existing test expects none there (`go run -C bench ./intervals`).

**[Fixed later](bug-skewed-outcomes-miss.md):** lognormal outcomes with sigma 2.5, 30 held-out requests and a plan that takes nine tenths: 79% hold. Neither arm has then seen the tail.
