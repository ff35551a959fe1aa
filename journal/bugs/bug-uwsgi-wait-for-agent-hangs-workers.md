# Under uWSGI, `wait_for_agent()` at import could hang a worker

**Found by:** A tester, which is a model.

**How it showed:** In 4 of 38 starts a worker gave no answer in 3 s. Without the call, and with 0.4, none of 100 did.

**Cause:** By reading, since no stack was taken: the call starts threads in the master, and uWSGI forks while one has the interpreter. Only the client's constructor avoids that. `do` and `record` in the master start threads too.

**Fix:** The one function that starts threads starts none before uWSGI's fork. There `wait_for_agent` connects by itself and hangs up, and `record` sends as an exit does. Mules and spoolers have the master's worker id, so the process id tells them apart.

**Tests:** `test_nothing_starts_a_thread_before_uwsgis_fork` and `test_a_mule_of_uwsgis_has_its_threads`. The first replaces one that waited for no agent and called nothing else.

**With no master:** A model suspected that no thread would ever start there. On uWSGI 2.0.31, with one process, three, threads and `--lazy-apps`, each process had a worker's id by its first request. `test_servers.py` now runs without a master too.
