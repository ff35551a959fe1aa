# A transfer that outlasted its store spoiled the next one

**Found by:** A code review by a model; a tester confirmed it at 48a21cb.

**How it showed:** A copy failed and was made again.

**Cause:** Each store numbered its transfers' folders from one, so the old transfer removed the new one's.

**Fix:** The folders have random names, and a transfer from a closed session blames no database.

**Test:** `TestATransferThatOutlastsItsStoreLeavesTheNextOnesAlone`.
