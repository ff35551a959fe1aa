# `explain` said nothing of requests whose cell had no gate

**Found by** a tester, which is a model.

**How it showed.** One of two cells lost its replicas, and 76% of requests ended as `no_capacity`. `ebb explain` had one line: 15% holdout.

**Cause.** It read only endings that name a plan, and a client that knows its pool to be empty chooses none.

**Fix.** Endings that name no plan count too: `no_capacity`, `no_lease`, `off`, `ramping` and `quiet`. Each counts as far as prices give requests the plan, and the holdout is a share of the rest.

**Left.** The leader does not know which plans those requests offered. With several services, one's empty cell shows in the other's explanation too. A limit that binds in one cell alone still reads `gates`.

**Test.** `TestRequestsOfACellWithNoGateAreExplained` in `internal/control/policy`.

**Cost.** None. Nothing else was tried.
