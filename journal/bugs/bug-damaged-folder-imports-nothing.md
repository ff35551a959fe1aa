# Eight bad bytes kept a whole folder from being imported

**Found by:** A tester, which is a model.

**How it showed:** `ebb import --folder` rescued 0 of 349,306 outcomes, for damage in 9 of 22 files.

**Cause:** It first opened the log and loaded the whole ledger, as a server does. Only blocks of records were read one by one.

**Fix:** If damage keeps the folder from loading, the database is opened only to read, and each part is read by itself: blocks, journal entries, keys, kept tallies and estimators. Every whole frame of the log is searched for records that the database lacks. The command still fails, and names the damage.

**Tests:** `TestDamageOutsideTheRecordsCostsNoRecord`, `TestRecordsAfterTheDamageInALogAreSalvaged`.
