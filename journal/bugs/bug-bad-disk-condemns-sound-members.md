# One bad disk made sound members condemn their databases

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** While a new member's reads failed, both others waited for a sound copy, and refused to lend theirs.

**Cause:** A receiver's failure to check a copy was taken as the sender's damage.

**Fix:** A peer's complaint only starts a scan, so a node's own reads alone condemn it. A receiver that cannot read shows `disk_failed`. Repairs are now counted in the folder's name, which used to grow by a character each.

**Test:** `TestABadDiskThatCopiesTheDatabaseCondemnsNoOther` and `TestRepairsDoNotLengthenTheFoldersName`.

**Cost:** a leader that is really damaged finds out at the pace of its scan, a tenth of the disk's.
