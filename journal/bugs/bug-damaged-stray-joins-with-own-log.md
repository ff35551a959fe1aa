# A strayed pilot with one flipped bit mended itself into the group

**Found by:** A tester, which is a model, and by reading, as the reverse of [bug-mend-copies-strayed-database](bug-mend-copies-strayed-database.md).

**How it showed:** A pilot's old image had a flipped bit, led alone, and then copied the group's database. It kept its own log, under the same terms, and passed for a follower.
Its export lacked 2,750 of the group's outcomes, and the group lacked the 3,000 that it had taken alone.

**Cause:** A damaged node took any copy that had its cluster's id. And salvage ended at the first block that it could not read, since that closes the database.

**Fix:** The borrower refuses the copy, as that file tells. Salvage reads a linked copy of the database, in which damage fails only one read, and asks for each block by its number. The node's note then says that it gave all that it could read.

**What failed:** The refusal alone kept the group right, but left the 3,000 in the strayed folder, behind an old block that the group had anyway.

**Tests:** `TestSalvageGoesOnPastADamagedBlock` in internal/value/ledger, and `TestAViewOfADamagedDatabaseGoesOnPastTheDamage` in internal/quorum/store.

**Left:** what it took alone and cannot read is lost, as on any pilot's one disk. If its database does not load at all, it gives nothing.
