# An import took nothing from a controller whose log was damaged

**Found by:** A tester, which is a model, at 40d23deb.

**How it showed:** With 8 bytes of the log overwritten, `ebb import --folder` failed, and brought no stop, limit or configuration.

**Cause:** Only the ledger read a damaged folder's database and remaining entries.

**Fix:** The controller loads its database, applies the entries that can be read, and returns that with the error.

**Test:** `TestAStopIsImportedThoughTheControllersLogIsDamaged`.
