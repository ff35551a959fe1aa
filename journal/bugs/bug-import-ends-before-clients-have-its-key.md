# An import ended before the target's clients had its key

**Found by:** A tester, which is a model.

**How it showed:** Just after an import, about 12% of returning users had another hash, in one timed run for half a second. In a test with one client, that still had the old key in five runs of five.

**Cause:** The import returned as soon as the controllers had stored the users' key. A client learns it only when it next renews its lease.

**Fix:** Every lease that is granted after the change carries the new key, so the import waits until all earlier ones have ended. A target with no configuration issues no tokens, and gets the key with its first terms, so nothing waits for it.

**Test:** `TestNoLeaseHashesUsersInTheOldWayOnceAnImportHasEnded`.

**Cost:** An import that gives its users' hashes to a target with a configuration takes up to 4.5 s longer.

**Left:** Users whom the target serves before the import has ended have its own hashes in those records.
