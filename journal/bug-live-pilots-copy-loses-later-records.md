# A pilot that heard of its snapshot took records that were never salvaged

**Found by:** A tester, which is a model. It came with [the fix that keeps a pilot in touch with its copy](bug-old-folder-leads-on-with-whole-list.md).

**How it showed:** A snapshot of a running pilot started elsewhere, and was later grown. The group lacked 80 of the pilot's 100 records, and its note said to empty the pilot's folder.

**Cause:** The snapshot holds the pilot's latest mark. The reopening that we had removed as futile was what made a new one.

**Fix:** The pilot reopens if the copy has its latest mark, so just once.

**Test:** `TestAPilotThatHearsOfItsSnapshotMarksWhatItTakesFromThen`.

**Left:** A pilot that never hears of the snapshot makes no mark. `TestAPilotThatNeverHeardOfItsSnapshotGivesItsRecords` is expected to fail.
A copy could drop the marks that it inherits, but there was no time to have that tested.
