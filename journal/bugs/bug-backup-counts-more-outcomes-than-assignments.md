# A backup said that more assignments had an outcome than it held

**Found by:** A tester, which is a model.

**Cause:** The count is of outcomes, and with named ones an assignment has several. The command printed it as assignments "with an outcome".

**Fix:** It prints "N assignments and M outcomes". The file was always right, and only the wording changed.

**Test:** `TestValueExportBackupRestoreAndPrune`.
