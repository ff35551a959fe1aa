# A test under uWSGI could hang for ever

**Found by:** A fixer, which is a model, in one of the first three runs of the Python client's tests on three crowded cores.

**How it showed:** `test_a_worker_serves_baseline_while_the_agent_is_frozen_and_once_it_has_gone` had passed its checks, and waited for a server that was still idle two minutes after its SIGTERM.

**Cause:** The test's. uWSGI's master ignores SIGTERM when it forks its workers, and installs its handler afterwards. The worker had served both requests before the master ran again. With no Ebb in the process, a debugger that stops the master at its fork shows SIGTERM among the ignored signals.

**Wrong guess:** That the client's exit hook had hung in the worker. The worker had never been told to end.

**Fix:** The test waits for the master's start hook before it sends its one SIGTERM. A server that has not ended a minute later now fails the test.

**Test:** The same, with its assertions unchanged.
