# Idle connections that holds added keep a backend's workers (open)

**Found by** a tester, which is a model, while trying to break a fix.

**How it shows.** Holds of 350 ms grow a caller's pool to all 16 workers of a backend that has one for each connection. When extra work then ends, 3 to 5 requests on new connections time out, until the backend's idle timeout.

**Cause.** [The fix for held workers](bug-reused-connection-hold-keeps-worker.md) takes a worker only from a hold in progress.

**Why it is open.** There was no time, and nothing was tried. Before that fix, 648 timed out. An idle connection that has been held should give its worker up too.

**Test.** `bench/cases/grown-pool-keeps-workers`, expected to fail. `CONTROL=1` leaves the trigger out.
