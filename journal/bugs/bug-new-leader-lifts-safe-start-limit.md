# A new leader lifted the safe start's limit

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** The plan went from 15 attempts a second to over 100, and p99 from 44 to 55 ms.

**Cause:** A save had neither the growth that the plan had given up nor the verdict, so the successor took it for a new plan.

**Fix:** `Belongings` is now the one record of what plans have learned and what restrains them: accounts with their allowances, withdrawals, cuts, the safe start's verdicts, pools' shares and feature layouts. Every save holds it as it is at that moment, and a move and an import pass it on. A verdict is saved with its whole fit, so it runs its term, and the plan then regains its growth as slowly as before.

**Test:** `TestASafeStartsLimitOutlastsAFailoverAndAMove` in internal/control/services. `TestEveryFieldOfAPlansBelongingsIsCarried` in internal/control/services fills every field by reflection, so it also fails if one is added and not carried.
