# Holds closed kept-alive connections, and the reconnects timed baseline out

- **Found by:** a tester, which is a model, while trying to break the fixes that caused it.
- **How it showed:** A pool of 16 connections made 16 calls a page to Python's `ThreadingHTTPServer`, with a plan of 150 ms. 656 requests opened 440 connections, 26 timed out, and p99 was 3.8 times the reference.
- **Cause:** A hold of [100 ms](bug-held-answer-hides-backend-close.md), or of [10 ms for a first answer](bug-front-hold-keeps-backend-worker.md), ended its connection, so a caller that lost one kept losing them.
  Their dials came together and overflowed a listen queue of 5. Linux repeats a dropped SYN after a second. No measured time included the dial.
- **Fix,** whose limits have since been [replaced](bug-grown-pool-keeps-workers.md)**:** Fewer closes, and those that are left do no harm.
  - The limit is 500 ms, half of the shortest common idle timeout. The limit of 10 ms applies only while callers are not seen to use a connection again, or if the request asks for a close.
  - A dial that the kernel shows as unanswered is joined by another after 2 ms, 4 ms and so on (`conduit.Redialer`). The first one stays open, so a dial is never slower for it.
  - The dial and the TLS handshake count as time of the connection's first request.
- **Results:** The case has no new connection, no timeout and 1.01 times the reference, with 1,048 of 1,456 answers enhanced. With a plan of 650 ms, which still closes, 210 reconnects gave no timeout and 1.00 times. The repeated dial by itself, with the old limits, gave 949 reconnects, no timeout and 1.02 times.
- **Rejected:** Ending a hold before it costs the connection, which would switch off long plans over HTTP/1. Swapping the backend's connection under the caller's, which changes whatever a backend ties to a connection.
- **Tests:** those of [the rule that replaced this one](bug-grown-pool-keeps-workers.md), and `TestADialThatMetAFullListenQueueAsksAgainSoon` in `internal/host/conduit`.
- **Cost:** A backend may see a connection idle for 500 ms longer than its caller does. A listen queue that stays full gets up to 8 more SYNs for each caller. Where most new connections are reused, one that is not keeps its worker for up to 500 ms, which [timed baseline out](bug-reused-connection-hold-keeps-worker.md) until holds gave way to new connections.
