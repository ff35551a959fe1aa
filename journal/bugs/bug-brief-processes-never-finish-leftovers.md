# Brief processes never finished a large spool file

**Found by:** A tester, which is a model.

**How it showed:** A batch job left 30,000 outcomes in an outage. After six later runs beside a healthy ledger, 12,000 were unsent with Python and 28,000 with Java. They would have expired after 7 days. 0.4 sent none of them.

**Cause:** `close()` waited 1 s for others' files, at the usual pace. A file was deleted whole or kept whole, so each process began again at its first line.

**Fix:** In both clients, answered lines are overwritten with spaces, so the next process goes on from there, however the last one ended. That modifies a file, which [upset their order](bug-later-value-sent-first-by-file-name.md) at first. `close()` lifts the pace, and waits up to 10 s while batches keep coming back. Python then sent all 30,000 in its first run, and Java in two.

**Rejected:** Sending from the end and truncating, which one token of another cluster would stop. Writing the rest to a new file, which needs room on the disk.

**Cost:** `close()` can take up to 10 s and not 1 s, while there are such files. So can the exit of a Python process that records straight to a server. The files of 0.4 are not overwritten, so that 0.4 can still read them.

**Tests:** `test_close_sends_a_saved_backlog_at_once`, `test_a_saved_backlog_goes_on_where_the_last_process_has_left_it` and `testASavedBacklogGoesOnWhereTheLastProcessHasLeftIt`.
