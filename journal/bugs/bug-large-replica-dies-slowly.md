# A killed replica is shed later, the larger it is (K45): not fixed

**Found by** [a reviewer](../changed-tests-reviewed.md), which is a model. The lab's replicas had been [cut to 8 MB of garbage](../news-without-a-leader.md#a-stall-taken-for-a-false-alarm) to get resets under 10 ms.

**How it showed.** `ebb lab run bench/scenarios/resets.yaml --hosts 5 --pairs 1 --no-more-pairs`, with burn, at 5d83e2e. A patch made the replica touch more memory as it started.

| More memory | Five resets were shed in, ms | Failed requests | p99 over the control's: whole run, worst window |
|---|---|---|---|
| None | 2.3 to 4.1 | 0 | 0.99, 1.14 |
| 64 MB | 16 to 22 | 0 | 0.95, 0.99 |
| 1 GB | 29 to 59 | 0 | 0.98, 1.03 |

**Cause.** Linux frees a killed process's memory before it closes its sockets. Until then it is merely silent, and silence is given 50 to 70 ms, whatever the size.

**What was done.** The lab's replicas have 64 MB of garbage again, so `shed_ms` is no longer flattered, and the documents give this time.

**Why no more.** No peer can tell that process from one that is paused, and a shorter patience would drop sound replicas for a late heartbeat. Only a second process, sharing the replica's memory, could get its sockets closed sooner. That was not built.
The capacity is gone already, and requests get baseline, so the delay costs only the plans that are sent meanwhile.

**Test.** `TestAKilledGateIsLeftWhileItsMemoryIsStillBeingFreed` in `internal/dispatch` is expected to fail. It shows the silence as a dispatcher sees it, on virtual time, since timing the kernel would be flaky.
