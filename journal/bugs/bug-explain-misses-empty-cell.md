# `explain` said nothing of requests whose cell had no gate

**Found by** a tester, which is a model.

**How it showed.** One of two cells lost its replicas, and 76% of requests ended as `no_capacity`. `ebb explain` had one line: 15% holdout.

**Cause.** It read only endings that name a plan, and a client that knows its pool to be empty chooses none.

**Fix.** Endings that name no plan count too: `no_capacity`, `no_lease`, `off`, `ramping` and `quiet`. They count as far as the plan misses requests that prices give it, and the holdout is a share of the rest.
Under `ebb limit`, the line for refusals names the limit, which may bind in one cell alone.

**What failed.** Sharing those endings among all plans. One service's empty cell then showed in another's explanation.

**Test.** `TestRequestsOfACellWithNoGateAreExplained`, `TestAnotherServicesEmptyCellIsNoCause` and `TestRefusalsUnderALimitNameIt` in `internal/control/policy`.

**Cost.** None.

**On real processes:** The tester's script can no longer empty a cell, which now borrows a replica. `TestACellThatHasLostItsGatesIsExplained` in `cmd/ebb` uses a reserved pool, which is not lent. As in the script, over half of requests must find no host by the clients' own counts. `explain` must put three quarters of those down to the gates, on its first line, where the script asked for half on any line.
