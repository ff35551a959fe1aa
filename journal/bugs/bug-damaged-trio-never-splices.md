# Databases that did not load were never spliced

**Found by:** A tester, which is a model, after [bug-damaged-pair-cannot-mend](bug-damaged-pair-cannot-mend.md).

**How it showed:** Each of three ledger nodes had one bit flipped, in different recent records. All stayed `disk_failed`, though every record existed twice.

**Cause:** A ledger reads its journal of recent records to load. A node whose folder did not open lent nothing, and could not apply its log.

**Fix:** Such a node lends its files as they lie. Two databases at the same entry are spliced without being loaded. An older one loads with journal entries from the newer, which is exact because an entry is written once and asked for by its number, and then applies its log as before.
In the tester's script all three were sound about 15 s after their start, and no outcome was missing.

**Tests:** `TestDatabasesThatDoNotLoadMendEachOther`, which was expected to fail, and `TestADatabaseThatDoesNotLoadIsBroughtToAnothersPosition`.

**Rejected on paper:** taking any damaged key from the newer database, and checking the replay against what can be read of it. A key that changed between the two could make wrong just the part that cannot be checked.

**Left:** see [databases at different entries](bug-damaged-databases-apart.md).
