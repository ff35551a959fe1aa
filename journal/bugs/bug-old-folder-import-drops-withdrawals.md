# Importing a folder of 0.2 dropped its withdrawals

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** A harmful plan served 86% of its segment.

**Cause:** 0.2 has them only as ceilings in its terms, which a leader read and an import did not.

**Fix:** Both now read a save through `BelongingsIn`.

**Test:** `TestABequestHasTheWithdrawalsThatOnlyOldTermsTellOf` in internal/control/controller.
