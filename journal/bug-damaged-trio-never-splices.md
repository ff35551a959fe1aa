# Databases that do not load are never spliced

**Found by:** A tester, which is a model, after [bug-damaged-pair-cannot-mend](bug-damaged-pair-cannot-mend.md). **Open.**

**How it showed:** Each of three ledger nodes had one bit flipped, in different recent records. All stayed `disk_failed`, though every record existed twice.

**Cause:** A ledger reads its journal of recent records to load. A node whose folder does not open lends nothing, and cannot apply its log.

**Why it is open:** lending a closed folder's files would do only if two databases had stopped at the same entry, which under load they have not. Bringing one forward needs the state machine, and so the very records that are damaged.
A full fix would take those from the peer's database at another position, which only the ledger could judge. It was not tried, for lack of time. Nothing is deleted meanwhile.

**Test:** `TestDatabasesThatDoNotLoadMendEachOther` is expected to fail.
