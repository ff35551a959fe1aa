# A hold can take a request across an idle timeout of under a second (open)

- **Found by:** a model, by reading [the rules for reuse](../front-borrows-only-at-the-callers-risk.md). It has not been seen with a real server.
- **How it shows:** A backend closes idle HTTP/1 connections after under a second, and does not say so in `Keep-Alive`. A hold lengthens a connection's rest, and the next request arrives just as it is closed.
- **Cause:** The front leaves a connection before a stated timeout, and before any whole second. It reuses one that has rested for less, unless it sees that it is closed.
- **Test:** `TestAHoldTakesNoRequestAcrossAnUnstatedTimeoutUnderASecond` in `internal/client/front`, expected to fail.

These were rejected by reasoning:

| Design | Why not |
|---|---|
| A new connection after every hold | It brings back [the reconnects](bug-holds-make-callers-reconnect.md), for every backend. |
| Reuse only after rests that the backend has been seen to outlast | Holds that end at the cutoff all rest alike, so a lone caller would reconnect for ever. To keep the old connection as a witness would keep a worker. |
| Learn the timeout from closes | A restart or a limit on requests looks the same, and the first close can be the one that is crossed. |
