# A fork soon after `ebb.Client()` left a worker that hung in `tempfile`

**Found by:** A tester, which is a model.

**How it showed:** It happened in 7 to 10 of 60 starts.

**Cause:** A background thread held that module's lock at the fork.

**Fix:** The folder is found on the constructor's thread. A log's stream has such a lock too, so a fork now waits for a line that Ebb is logging.

**Tests:** `test_no_background_thread_takes_the_lock_of_tempfile_which_a_fork_would_leave_held`.
