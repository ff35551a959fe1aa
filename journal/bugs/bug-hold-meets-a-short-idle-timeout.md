# A hold can take a request across an idle timeout of under a second (partly open)

- **Found by:** a model, by reading [the rules for reuse](../front-borrows-only-at-the-callers-risk.md).
- **How it showed:** A backend closes idle HTTP/1 connections after under a second, and does not say so in `Keep-Alive`. A hold lengthens a connection's rest, and the next request arrives just as it is closed.
  Before uvicorn with a keep-alive of 100 ms, and with plans of 80 to 95 ms, 8, 7 and 1 of about 446 holds failed the next call in three runs. nginx with the same timeout lost none of 445. With 16 callers and plans of 80 to 120 ms, neither lost any of 5,800.
- **Cause:** The front left a connection before a stated timeout, and before any whole second. It reused one that had rested for less, unless it saw that it was closed.
- **Fix:** It notes the connections that it finds closed after under a second (`timeouts.go`). If two lie within 32 holds, and one restart cannot have closed both, the next 32 holds are followed by a new connection.
  The old one is still looked at first, so a timeout keeps renewing that, and anything else wears off. Four runs before uvicorn then lost no call, in 1,793 holds.
- **Tests:** `TestHoldsTakeNoRequestAcrossAShortTimeoutThatHasBeenSeenTwice`, `TestOnlyClosesThatRecurMakeHoldsCostConnections` and `TestATimeoutIsSeenHoweverManyHoldsOverlap` in `internal/client/front`, and `bench/cases/hold-meets-short-idle-timeout`.
- **Cost:** A dial after each hold, for such a backend. Two restarts within 32 holds cost 32 dials, and one costs none.
- **Left:** A request can cross a close before two have been seen, or if under about one hold in 32 outlasts the timeout. `TestAHoldTakesNoRequestAcrossAnUnstatedTimeoutUnderASecond` shows the first, and is expected to fail.

Until its first close, such a backend has sent the same bytes as one with no timeout. So only the first design below removes the rest. These were rejected by reasoning:

| Design | Why not |
|---|---|
| A new connection after every hold | It brings back [the reconnects](bug-holds-make-callers-reconnect.md), for every backend. |
| Reuse only after rests that the backend has been seen to outlast | Holds that end at the cutoff all rest alike, so a lone caller would reconnect for ever. To keep the old connection as a witness would keep a worker. |
| Estimate the timeout from one close | A restart or a limit on requests looks the same, and rests that are all alike would never correct it. |
