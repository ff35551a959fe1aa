# A held HTTP/1 answer kept the backend's worker

- **Found by:** a tester, which is a model.
- **How it showed:** With a worker for each connection, 32 workers, a connection for each request and a plan of 400 ms, p99 was 0.96 s against baseline's 0.76.
- **Cause:** The front kept the backend's connection for the whole hold. Directly, the caller would have closed it.
- **Fix:** With baseline's answer whole, the front closes that connection after a hold of 10 ms, or 100 ms if the caller has already reused it. The answer says `Connection: close`. The close is a FIN and then a reset, so that the backend reads a clean end and the front's ports do not run out in TIME_WAIT. p99 was then 0.75 s.
- **Test:** `TestALongHoldFreesTheBackendsWorker` in `internal/client/front`.
- **Cost:** a caller that keeps connections alive opens a new one after each such hold. An answer that takes over 5 ms to arrive is read only once the plan has finished, so it still keeps the connection.
