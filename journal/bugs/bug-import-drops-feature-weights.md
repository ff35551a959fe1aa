# An import lost all that was learned from features

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** The requests that gain most went from 98% of the extra work to half.

**Cause:** The ledger keeps weights under a layout's random number. Only the saved terms of one service had that number and its bins.

**Fix:** `Belongings` is now the one record of what plans have learned and what restrains them: accounts with their allowances, withdrawals, cuts, the safe start's verdicts, pools' shares and feature layouts. Every save holds it as it is at that moment, and a move and an import pass it on.

**Test:** `TestEveryFieldOfAPlansBelongingsIsCarried` in internal/control/services fills every field by reflection, so it also fails if one is added and not carried.

**Not shown:** A ledger's backup holds no bins, so new controllers that have only that still learn the weights again.
