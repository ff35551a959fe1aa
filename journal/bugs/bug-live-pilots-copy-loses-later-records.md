# A pilot that heard of its snapshot took records that were never salvaged

**Found by:** A tester, which is a model. It came with [the fix that keeps a pilot in touch with its copy](bug-old-folder-leads-on-with-whole-list.md).

**How it showed:** A snapshot of a running pilot started elsewhere, and was later grown. The group lacked 80 of the pilot's 100 records, and its note said to empty the pilot's folder.

**Cause:** The snapshot holds the pilot's latest mark. The reopening that we had removed as futile was what made a new one.

**Fix:** The pilot reopens if the copy has its latest mark, so just once.

**Test:** `TestAPilotThatHearsOfItsSnapshotMarksWhatItTakesFromThen`.

**Left:** A pilot that never hears of the snapshot makes no mark. `TestAPilotThatNeverHeardOfItsSnapshotGivesItsRecords` is expected to fail.
The next tester showed that this is the usual case. One record after the snapshot keeps that from leading, so it never reports a roster, and 80 of 100 records were missing again.
A copy could drop the marks that it inherits, or the pilot could mark on any answer with its own id. There was no time to have either tested.

**Cost:** A pilot that reopens owes the copy's entries, and takes no write until it is restarted. That is also why the first script passes. We kept it, since a refusal loses nothing. Marking without reopening should avoid it.
