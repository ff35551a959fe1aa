# Under uWSGI, `wait_for_agent()` at import can hang a worker (open)

**Found by:** A tester, which is a model.

**How it showed:** In 4 of 38 starts a worker gave no answer in 3 s. Without the call, and with 0.4, none of 100 did.

**Cause:** By reading, since no stack was taken: the call starts threads in the master, and uWSGI forks while one has the interpreter. Only the client's constructor avoids that. `do` and `record` in the master start threads too.

**Fix:** None yet, for lack of time.

**Test:** `test_waiting_for_the_agent_leaves_no_thread_before_uwsgis_fork` is expected to fail. It shows the threads, and not the hang.
