# Behind the front, each reconnect closes more holds (open)

**Found by** a tester, which is a model, while trying to break a fix.

**How it shows.** A backend's first answer on a connection takes 80 ms longer, and the caller keeps a pool. p99 was 1.53 and 1.57 times the reference, with 1,135 and 778 dials in 30 s.

**Cause.** [The fix for held workers](bug-reused-connection-hold-keeps-worker.md) takes any slow first answer for a wait for a worker (`press` in `workers.go`), since it learns the usual time only from reused connections. Each replacement is slow again, and closes about two more.

**Why it is open.** There was no time, and nothing was tried. That fix caused this one, and stays, because the bug before it timed requests out. The front should learn the usual time of first answers too.

**Test.** `bench/cases/slow-setup-reconnect-storm`, expected to fail. `CONTROL=1` leaves the trigger out.
