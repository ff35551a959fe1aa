# Idle connections that holds added kept a backend's workers

**Found by** a tester, which is a model, while trying to break a fix.

**How it showed.** Holds of 350 ms grew a caller's pool to all 16 workers of a backend that has one for each connection. When extra work then ended, 3 to 5 requests on new connections timed out.

**Cause.** Three fixes in a row ([1](bug-front-hold-keeps-backend-worker.md), [2](bug-holds-make-callers-reconnect.md), [3](bug-reused-connection-hold-keeps-worker.md)) let a hold keep its connection until there was a sign of harm:
its length, callers that do not reuse, a connection that waits. Each sign came too late in some case and too soon in [another](bug-slow-setup-reconnect-storm.md), and none saw the backend's other clients.

**Fix.** The burden of proof is turned round. A whole answer that has been held for 1 ms closes its connection, unless no caller has opened one for 3 s, and a new one closes those of all holds (`churn.go`).
So a connection that outlives a hold was there 3 s before, and made no pool grow, however many pools there are. Nothing is inferred about workers: `workers.go` and `reuse.go` are gone.

Two more of the kind went with it:

- An answer that took over 5 ms to arrive was not read during its hold, so it kept its worker or lost its plan. It is now read to its end meanwhile.
- A request that was pipelined as a hold closed could be run and have its answer dropped, or be dropped itself. It now goes on a new connection (`tenure.go`).

| Case | Timeouts | p99 over the reference | Enhanced | Before |
|---|---|---|---|---|
| This one | 0 | | 730 of 1,168 | 3 to 5 timeouts |
| Two calls on each connection | 0 | 1.00 | 1,724 of 2,475 | 1,146 enhanced |
| A fixed pool of 16 | 0 | 0.99, with no new connection | 1,038 of 1,520 | the same |

One run each, side by side on three cores.

**Rejected, by reasoning.**

| Idea | Why not |
|---|---|
| Close after every hold, with no exception | A steady pool would reconnect in bursts, and fill a short listen queue for the backend's other clients too. |
| Close one hold for each new connection | It may be another pool's, so pools still grow. |
| Hand a hold's connection to the new caller | No setup is paid, but whatever a backend ties to a connection would pass between callers. |

**Tests.** `TestTheBackendsOtherClientsGetTheWorkerOfAHold`, `TestAHoldKeepsItsConnectionOnlyIfThePoolHasNotGrown`, `TestANewConnectionGetsTheWorkerOfAHoldOnAReusedOne` and
`TestARequestPipelinedBehindAClosedHoldIsRunOnce` in `internal/client/front`, and `bench/cases/grown-pool-keeps-workers`.
`TestWhichHoldsANewConnectionCloses` and `TestAFirstHoldCostsNoConnectionWhileCallersKeepTheirs` went with the mechanisms that they described.

**Cost.** Once a pool has been disturbed it reconnects after every hold, [until it has settled](bug-reconnects-slow-the-quicker-route.md). [A ration](bug-slow-setup-reconnect-storm.md) keeps that from slowing baseline.

**What is left.** A pool that grew by itself while there were no holds may then be kept in use by them, where some of it would have timed out.
