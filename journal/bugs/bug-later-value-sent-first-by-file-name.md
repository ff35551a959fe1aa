# Spool files went by their names, so a later value could go first

**Found by:** A tester, which is a model.

**How it showed:** A brief process spooled 1 and exited. An older worker then spooled 2, and a third process sent both files. The ledger kept 2 for 20 of 20 outcomes.

**Cause:** [An earlier fix](bug-brief-processes-never-finish-leftovers.md) ordered files by when they were made, since striking out lines modifies them.

**Fix:** Both clients order files by their last modification again, and put that time back after they strike out lines.

**Limits, from the code:** The time is not put back if the sender ends just then, or does not own the file. That order was [not enough](bug-later-value-sent-first-by-file-time.md).

**Rejected:** Learning each new file's values at every pass. It would have every worker read and keep the others' backlogs during an outage.

**Test:** `test_files_go_in_the_order_of_their_last_records_also_once_one_is_partly_sent`, and its namesake in Java.
