# Tokens dated in the future made an older backup count as the newer

**Found by:** A tester, which is a model. It came with the fix for [older-backup-wins](bug-older-backup-wins.md).

**How it showed:** Restored beside a later ledger's backup, the older one's estimates stood. No record was lost.

**Cause:** A backup was as new as its newest token, which a controller's wrong clock had dated.

**Fix:** A backup carries its own date, which is no later than when it was made. If it has none, or one in the future, the restore takes the newest record that is not in the future.

**Test:** `TestTokensDatedInTheFutureDoNotMakeABackupTheNewer` in internal/value/ledger.

**Later:** once its wrong dates have passed, nothing in a file of 48a21cb tells them from right ones. Its modification time now bounds them, unless that is before all its records (`TestAnUndatedBackupIsNoNewerThanItsFile`).

**No fix is possible** for a copy that has lost that time: it is then the same as a later backup with right dates. `TestALateCopyOfAnUndatedBackupIsNoNewerThanItWas` is expected to fail.
