# Spool files went by their last records, so a later value could go first

**Found by:** A tester, which is a model.

**How it showed:** One worker spooled 1, a second spooled 2 for the same outcome, and the first then recorded something else. Both exited, and a running worker sent their files. The ledger kept 2 for 20 of 20 outcomes, with Python or Java as the sender.

**Cause:** Files overlap in time, so no order of them is right. [The fix before](bug-later-value-sent-first-by-file-name.md) wrongly guessed that one was.

**Fix:** Before each pass, a sender reads the values in every file that is left over and that it has not read at its present size. It then sends the earliest value by the lines' own times, as it already did for the files that it found at its start.

**Cost:** Each running process reads a file that another has left once more, and holds up to 100,000 values until those files are gone. Files of running processes are not read again. This was not timed.

**Limits, from the code:** A file that another process was sending was not read, which [took another fix](bug-two-senders-send-later-value.md). Past 100,000 values, only the order of files is left.

**Test:** `test_a_running_process_sends_the_first_value_in_files_that_others_leave`, and its namesake in Java.
