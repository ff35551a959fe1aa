# A backup with a damaged prune time was called whole

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** 38 files with one flipped bit passed `restore --check`.

**Cause:** The end of a backup had no checksum.

**Fix:** New backups carry a CRC of the prune time, and an end with a field that no backup has is refused. In an older backup, a prune time in the future is refused; other damage to that time cannot be seen. The head is used only to show progress.

**Test:** `TestEveryBitOfABackupsEndIsChecked` in internal/value/ledger.
