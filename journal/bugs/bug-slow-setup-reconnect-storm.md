# Behind the front, reconnects after holds slowed baseline

**Found by** a tester, which is a model, while trying to break [the fix that caused it](bug-reused-connection-hold-keeps-worker.md).

**How it showed.** A backend's first answer on a connection takes 80 ms longer, and the caller keeps a pool. p99 was 1.53 and 1.57 times the reference, with 1,135 and 778 dials in 30 s.

**Cause.** The front took a slow first answer for a wait for a worker, and closed more holds. Behind that, nothing limited what its closes cost baseline.

**Fix.** The front cannot tell a backend with workers to spare from one without, so [holds close their connections](bug-grown-pool-keeps-workers.md), and harvest pays where that is dear.
Reconnects get the ration that [the proxy's waits](../rationing-waits.md) have, from the same code (`internal/host/ration`). The case then had a p99 of 1.00 times the reference, with 295 dials.

- A call that is no slower than the held one was does not count, or `allow_slower_p99` would lose its harvest to a dial of 1 ms.
- A dial that finds the listen queue full counts whatever it took, since the backend's other clients do not ask again for a second.
- Nothing counts on a route whose callers have never reused a connection.

**Tests.** `TestReconnectsLeaveBaselinesP99Alone` and `TestAnHTTP1RequestIsOfferedNoPlanWhileReconnectsRest` in `internal/client/front`, and `bench/cases/slow-setup-reconnect-storm`.

**Cost.** In the case, 316 of 2,991 answers are enhanced. Where every new connection's answer is past p99 and the pool would have to grow, about 1 in 200 is.
A pool of 16 that calls all at once, with a listen queue of 5 and one other connection opened each second, fell from 78% enhanced to 4%. None of 902 calls of a direct client waited (one run).
`BenchmarkFrontTail` over HTTP went from 49% to 47%, with the same p99 (one run on three cores).
The ration acts after the waits, so the first of them, one for each hold in progress, can break a short window.
