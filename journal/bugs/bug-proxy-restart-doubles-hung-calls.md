# A restarted proxy forgot its hung calls, and extra work took baseline's last workers

**Found by:** A tester, which is a model, while trying to break [the fix for hung calls](bug-hung-extra-calls-take-every-worker.md).

**How it showed:** Two of four workers hung on extra work. The proxy was restarted and sent two more calls, and all baseline timed out.

**Cause:** The count of hung calls was only in the process.

**Fix:** The kernel keeps it. The proxy closes an unanswered call without a reset, so the backend's socket stays in `CLOSE_WAIT` until the handler returns. A proxy that starts [asks the kernel](bug-proxy-miscounts-forsaken-calls.md) for such sockets, and keeps a slot for each until it is gone.
That holds after SIGKILL too, and a restart of the backend clears it. The case then served all 94 baseline calls.

**A second fix,** for a backend that closes its socket while the handler goes on (uvicorn, Node, gRPC). Each hung call leaves an empty file in `/dev/shm`, which a pod's containers share.
Its name has the inode of the backend's listening socket, so it stops counting when the backend is restarted. A proxy that is told to leave first waits for each call to end or hang. Calls in the backend's listen queue count too.

**A third fix,** for a proxy that is killed before `--timeout`. A call is marked as soon as it is overdue: past twice the slowest recent call, and a hundredth of `--timeout` (300 ms).
So a kill forgets the calls of its last 300 ms or so, and not of its last 30 s. A call that was only slow at the kill, and ends unseen, costs its slot until the backend is restarted.

**A fourth fix,** for a backend whose sockets the kernel does not show, as on another host. Its marks are named by its address, and count until it refuses a connection. A restart that no proxy sees costs those slots until the files are removed, which is the safe side.
`TestAHungCallOnAnotherHostKeepsItsSlotUntilThatBackendEnds` covers it.

**Left open:** A backend that closes its sockets, if the proxy is killed before the call is overdue:
to note every call would cost a slot for good at each kill of a healthy proxy. The docs say to restart the backend too.

| Idea | Why not |
|---|---|
| Warm up on all slots, to show that they exist | A backend queues what it has no worker for, so only times would tell, and the test would take baseline's workers. |
| Admit one call more only after a probe has passed | A probe shows one free worker, which the next call then takes. |

**Not the same mistake:** First warm-ups that are [hung up on](bug-hung-warmup-never-ready.md) go before any baseline. To keep their slots would bring that bug back.

**Tests:** `TestAnOverdueCallKeepsItsSlotThoughItsProxyIsKilledBeforeTheTimeout`, `TestAnOverdueCallThatEndsLeavesNoMark`, `TestAHungCallKeepsItsSlotAcrossARestart`, `TestAHungCallWhoseBackendHangsUpKeepsItsSlotAcrossARestart`, `TestAProxyThatLeavesFirstLearnsWhetherItsCallsHang` and `TestACallInTheListenQueueIsFoundForsaken` in `internal/host/proxy`.
`TestACallThatHangsJustBeforeItsProxyIsKilledKeepsItsSlot` is expected to fail.

**Cost:** One read of the kernel's table at the start, and one a second while such calls last. A backend that leaks sockets gets less extra work until it is restarted, and the log says so. So does one whose noted call has ended unseen. A proxy may take `--timeout` longer to exit.

## Why the rest has no cure

Take two runs in which the proxy is killed with a call in a backend that closes its socket when the caller goes. In one the call ends a moment later, and in the other it hangs. The answer has nobody to go to in either.
The next proxy finds the same notes, the same sockets and the same passing probes in both. Only a load on every worker would tell them apart, and that takes the workers that are kept for baseline.

So any design treats the two alike. Either it frees the slot in both, as now, or it keeps it in both until the backend is restarted. The second is safe for baseline. But a busy proxy always has calls in hand, so each kill of a healthy one would end
that replica's extra work for good, and `ebb stop --wait` could never be confirmed. The first does harm only if the kill falls in the first 300 ms of a hang.
