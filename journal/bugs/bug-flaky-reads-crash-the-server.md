# A failed listing of a folder crashed the server

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** With one read in 5 to 9 failing, `ebb server` panicked in a compaction.

**Cause:** `pebble.Open` lists the folder after it has started compactions. If that fails, it closes its file cache under them.

**Fix:** The guard hides a listing's error, as it does a write's, and stops the database. Read-only openings now ask the guard too.

**Test:** `TestAFailedListingStopsTheDatabaseAndNotItsOpening`. It checks that no such error reaches pebble, and does not provoke the race.
