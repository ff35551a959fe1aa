# A restarted proxy forgot its hung calls, and extra work took baseline's last workers

**Found by:** A tester, which is a model, while trying to break [the fix for hung calls](bug-hung-extra-calls-take-every-worker.md).

**How it showed:** Two of four workers hung on extra work. The proxy was restarted and sent two more calls, and all baseline timed out.

**Cause:** The count of hung calls was only in the process.

**Fix:** The kernel keeps it. The proxy closes an unanswered call without a reset, so the backend's socket stays in `CLOSE_WAIT` until the handler returns. A proxy that starts finds such sockets in `/proc/net/tcp`, and keeps a slot for each until it is gone.
That holds after SIGKILL too, and a restart of the backend clears it. The case then served all 94 baseline calls.

**Left open:** A backend that closes its socket while the handler goes on (uvicorn, Node, gRPC), one on another host, and systems other than Linux. The new proxy then sees what a first start sees. The old one warns as it exits, and the docs say to restart the backend too.

| Idea | Why not |
|---|---|
| Keep the count in a file | A sidecar's files go with its container, and nothing would tell whether the backend was restarted meanwhile. |
| Warm up on all slots, to show that they exist | A backend queues what it has no worker for, so only times would tell, and the test would take baseline's workers. |
| Admit one call more only after a probe has passed | A probe shows one free worker, which the next call then takes. |

**Not the same mistake:** First warm-ups that are [hung up on](bug-hung-warmup-never-ready.md) go before any baseline. To keep their slots would bring that bug back.

**Tests:** `TestAHungCallKeepsItsSlotAcrossARestart` in `internal/host/proxy`. `TestAHungCallWhoseBackendHangsUpKeepsItsSlotAcrossARestart` is expected to fail.

**Cost:** One read of the kernel's table at the start, and one a second while such calls last. A backend that leaks sockets gets less extra work until it is restarted, and the log says so.
