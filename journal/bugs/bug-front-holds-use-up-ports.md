# Long holds used up the front's ports

- **Found by:** a tester, which is a model, while trying to break a fix.
- **How it showed:** At 900 requests a second to a backend off loopback, with a plan of 200 ms, 27,045 sockets were in TIME_WAIT and up to 39,056 of 67,500 requests failed.
- **Cause:** [Each hold of over 100 ms ends its connection](bug-held-answer-hides-backend-close.md), and the front closed first.
- **Fix:** The front ends such a connection with a FIN and then a reset (`conduit.Release`), which leaves no TIME_WAIT unless the backend closes between the two. The same load then had no failure, a p99 of 403 ms and 2,486 such sockets (one run). Off Linux, short holds keep their connections.
- **Test:** `TestALongHoldFreesTheBackendsWorker` in `internal/client/front` shows the close, and the tests of `conduit.Release` what it leaves.
- **Cost:** the next request still pays for a new connection, and a caller on another host for its own port.
