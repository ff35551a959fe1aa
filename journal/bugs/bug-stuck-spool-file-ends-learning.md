# A spool file that stayed kept a process from learning first values

**Found by:** A tester, which is a model, by reading.

**How it showed:** Only in tests. With a file that the ledger never takes, and 100,000 values read from others since, a later value could go before a first.

**Cause:** Values were forgotten only when every file that had been read was gone.

**Fix:** When the table is full and a file has gone, both clients empty it and read the rest again.

**Tests:** `test_a_file_that_stays_leaves_room_for_later_first_values`, and its namesake in Java.
