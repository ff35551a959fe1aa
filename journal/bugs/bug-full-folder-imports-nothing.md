# A folder on a completely full disk cannot be imported (open)

**Found by:** A tester, which is a model, as a lead. A fixer, a model too, confirmed it in a test.

**How it shows:** `ebb import --folder` fails with "no space left on device", and brings nothing. Nothing is lost: free some room, or copy the folder to another disk, and repeat it.

**Cause:** An import writes to the folder before it reads it: a trial, the mark that keeps servers from starting on it, and the replay of its log.

**Tried:** Nothing. Reading without the mark would let a server start on the folder again, beside its successor.

**Test:** `TestAFolderOnAFullDiskIsReadForAnImport` is expected to fail.
