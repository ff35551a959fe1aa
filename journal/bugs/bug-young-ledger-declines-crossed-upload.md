# A ledger that was made anew declined a backup's estimates if their upload was crossed

**Found by:** A tester, which is a model, from reading. A test confirmed it.

**How it showed:** A restore into a young, live ledger ended without an error and without its estimates, if the ledger had marked its gains between the upload and its end. The first estimate after a rebuild does that, and so does an import. The records were restored, and so were the estimates if the restore was run again.

**Cause:** An empty ledger compares the upload with the backup's checksum, and has the caller send it again. A live one first decides whether to give up its own estimates, and took an upload that it could not read for a no. It did the same if it could not read its database just then.

**Fix:** That decision fails when it cannot be made, and the caller tries again.

**Test:** `TestALedgerMadeAnewAsksAgainForEstimatesThatWereClearedOnTheirWay`.
