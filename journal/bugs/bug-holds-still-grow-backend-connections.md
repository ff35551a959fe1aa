# Holds still added connections at the backend

- **Found by:** a tester, which is a model, while trying to break [the fix that caused it](bug-holds-get-other-posts-refused.md).
- **How it showed:** With random arrivals the backend went from 8 connections to 20, and 75 of 4,500 calls got 503. With 8 pools on one host it went from 25 to 35.
- **Cause:** A connection that the front had closed after one call passed for a one-shot caller's, so new ones took no hold's place. And one that met no hold was added, though others lay idle.
- **Fix:** Only a caller's own close counts. While holds are giving way, a new connection that meets none takes the place of its host's longest idle one. The two were measured only together.

| Callers | Most connections without extra work | While plans ran | Failed | Enhanced |
|---|---|---|---|---|
| One pool | 8 | 7 | 0 | 2,722 of 4,500 |
| And 10 one-shot calls a second | 8 | 7 | 0 | 2,676 |
| Eight pools | 24 | 9 | 0 | 2,710 |

One run each, side by side on three cores.

- **Tests:** `TestWhileHoldsGiveWayTheBackendGetsNoFurtherConnection` in `internal/client/front`.
