# During an import of a folder, a later value could overtake the first

**Found by:** A tester, which is a model, by reading.

**How it showed:** In a test, the target held the folder's signing key while its records were still coming. An outcome that was posted again then would have stood in place of the folder's.

**Cause:** A folder gave its keys first. A running cluster gives them last.

**Fix:** A folder does too.

**Test:** `TestAFoldersKeysFollowItsRecords`.
