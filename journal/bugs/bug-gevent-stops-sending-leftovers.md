# Under gevent, a client stopped sending other processes' outcomes

**Found by:** A tester, which is a model.

**How it showed:** Once a spool file had vanished between the listing and the opening, 20 of a killed process's 20 outcomes stayed unsent, in both of two runs.

**Cause:** After a failed open, `File.close` closed the descriptor -1. For that gevent raises `ValueError`, and not `OSError`, which ended the thread that sends leftovers.

**Fix:** A file closes only a descriptor that it has, and only once.

**Test:** `test_a_spool_file_that_has_vanished_is_only_missing_under_gevent_too`.
