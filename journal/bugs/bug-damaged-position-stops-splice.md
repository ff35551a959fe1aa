# A database whose position is damaged cannot be spliced (open)

**Found by:** A tester, which is a model, saw damage in two tiny tables leave a group down once, with no splice. Its files were not kept. This is one way to that, and a test confirms it.

**How it shows:** Two databases are damaged in different keys, and the third disk is lost. If one of those keys is the database's position in the log, which has a tiny table to itself in a ledger, neither node mends the other. Nothing is deleted, and `ebb import --folder` takes the records from either folder.

**Cause:** A splice must know at which entry each database ends, and only that key says so.

**Rejected on paper:** a second copy of the position in another table. Version 0.4 would not keep it up to date, and after a rollback a stale one would make a splice mix two states.

**Test:** `TestADatabaseWhosePositionIsDamagedCanBeSpliced` is expected to fail. Tables that are [short or missing](bug-short-table-imports-nothing.md) also kept a splice from starting, and no longer do.
