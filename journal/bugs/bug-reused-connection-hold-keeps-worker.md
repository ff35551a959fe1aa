# Holds on reused connections used up the backend's workers

- **Found by:** a tester, which is a model, while trying to break [the fix that made it worse](bug-holds-make-callers-reconnect.md).
- **How it showed:** A backend had 6 workers, one for each connection, and callers made two calls on a connection. With a plan of 350 ms, 107 requests timed out and p99 was 3.0 times the reference.
- **Cause:** Whether a hold kept its connection went by its length alone. No length suits both such a backend and callers that keep a pool.
- **Fix,** since [replaced](bug-grown-pool-keeps-workers.md)**:** A hold gives way when baseline waits (`workers.go`). Only a connection that the backend has not answered yet can be waiting for a worker. It takes that of the oldest hold, whose connection is closed.
  - It waits 10 ms first, and the 90th percentile of answers too if the backend has been seen to serve so many at once. So a reconnect seldom closes another. It asks again at doubling intervals.
  - A hold whose answer is not read to its end loses its plan too. Before, it kept its worker without limit.
  - The new test failed 1 run in 30 and showed another cause: an answer that came before the plan's goroutine had run was not known to be held. `Do` now says so before baseline runs.
- **Results:** No timeout in any row after the fix. Several ran at once on three cores.

  | Load | Timeouts before | p99 after, over the reference | Enhanced after |
  |---|---|---|---|
  | The case | 107, with 1,317 enhanced | 1.00 | 1,146 of 2,496 |
  | 60 pages a second, plan of 120 ms | 1,559 (the tester's run) | 1.01 | 4,601 of 5,983 |
  | A caller's pool that grows on demand, 6 workers | 1,281, with 2,047 enhanced | 1.00 | 1,139 of 3,995 |
  | The same, 600 workers and a listen queue of 5 | 0, with 2,787 enhanced | 0.99 | 2,805 of 3,977 |
  | The fixed pool of 16 | 0 | 1.01, no new connection | 976 of 1,424 |

- **Rejected, by reasoning:** Ending the hold and keeping its connection. A caller's pool would keep that idle, with its worker, and the new connection would wait on.
  Letting a new connection wait now and then, to learn of more workers: where there are none, that wait is baseline's.
- **Tests:** `TestANewConnectionGetsTheWorkerOfAHoldOnAReusedOne` in `internal/client/front`.
- **Cost:** If baseline takes over 10 ms, holds cannot grow a caller's pool past what the backend has served at once, even if it has workers to spare. The caller reconnects instead: 2,764 dials against 30 in the fourth row.
  A new connection may wait 10 ms for a worker, or a usual answer's time more if the backend has lost workers. The backend's other clients are not seen to wait.
