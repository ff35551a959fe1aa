# A table that was short or missing kept a whole folder from being imported

**Found by:** A tester, which is a model, as `short-table-imports-nothing`.

**How it showed:** A single node's smallest table lost its last 8 bytes. `ebb import --folder` rescued 0 of 3,706 outcomes, though the log held them all. Of 180 folders with one damaged file, 66 imported nothing: those with a short or missing table, and most with a damaged manifest, `IDENTITY` or `OPTIONS` file.

**Cause:** [The earlier fix](bug-damaged-folder-imports-nothing.md) still needed pebble to open the database, and the identity to be read, before it looked at anything else. Pebble checks every table's size when it opens one.

**Fix:** No part of a folder waits for another.

- A damaged database is opened without that check, so a short or missing table fails only the reads that meet it. A splice can now use such a database too.
- If the log reaches from the founding to the last acknowledged entry, the database is made anew from it, in memory. That brings a controller's state too.
- Otherwise a ledger's whole log is searched, even if its database does not open.
- A folder whose identity is damaged or missing is read without being marked, since no version starts on it.
- The `OPTIONS` file is deleted before each opening. It holds no data, so its damage no longer keeps a node from starting either.
- Damage that the last flush meets is treated like any other. That was seen once, and has no test.

**A wrong first try:** a splice asked pebble for its list of tables, which fails if one is missing.

**Tests:** `TestNoDamagedFileKeepsTheRestOfAFolderFromBeingSalvaged` and `TestATableThatIsShortOrMissingHidesOnlyItsOwnKeys`.

**Left:** Once the log has been cut, a damaged manifest hides all tables, and a controller whose state cannot be read brings nothing. Without the manifest, nothing says which tables are current, and the lowest level's keys have lost their order of writing.

## Damage that loading does not meet

A tester of this fix, a model, changed one byte of a sealed block (`damaged-block-ignores-whole-log`). The folder loaded, so its log was not used, and 16,423 outcomes that the log held were left out.

**Fix:** Every table is checked before anything is sent, and any damage takes the ways above.

**Test:** `TestADamagedBlockIsSalvagedFromTheLogThatStillHoldsIt`.

**Cost:** An import reads the folder's tables once more, and fails in the end for damage in any of them. If an outcome's first value is unreadable and has left the log, a later one that is still there is taken.

## A damaged manifest, once the log has been cut (open)

A fixer, a model, confirmed what is left above: with 16 bytes of the manifest zeroed and every table sound, an import took 0 of 300 records, and failed. Reading tables without a manifest was not tried. `TestSoundTablesAreSalvagedWithoutTheirManifest` is expected to fail.
