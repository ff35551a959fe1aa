# Giving a plan a service lifted the leader's limit on it

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** The plan went from 15 attempts a second to over 100.

**Cause:** A move passed on only accounts and withdrawals.

**Fix:** `Belongings` is now the one record of what plans have learned and what restrains them: accounts with their allowances, withdrawals, cuts, the safe start's verdicts, pools' shares and feature layouts. Every save holds it as it is at that moment, and a move and an import pass it on.

**Test:** `TestASafeStartsLimitOutlastsAFailoverAndAMove` in internal/control/services. `TestEveryFieldOfAPlansBelongingsIsCarried` in internal/control/services fills every field by reflection, so it also fails if one is added and not carried.

**What failed:** With only that fix, the plan still had 117 attempts a second for 2 s. A new service understates its traffic until it has counted all its clients, and thin traffic has no safe start. A plan that has given up growth is now held back even then (`TestASafeStartsLimitHoldsWhileANewServicesTrafficSeemsThin`).
