# A request fails if a hold has its pool's connection and the backend takes no new one (open)

- **Found by:** a reviewer, which is a model, while checking the tests that went with [lending](bug-caller-gets-anothers-answer.md).
- **How it shows:** The backend has closed its listener, and still serves its connections. A caller opens another only because an answer is held, and that request is reset. Directly, the pool would have had a free connection.
- **Cause:** The only working connection is another caller connection's.
- **Fix, in part:** A failed dial ends all holds and rests plans, so later requests find their pool's connections free. The request itself dials again for 5 s, while other connections work, which covers a reload.
- **Why the rest is open:** If the listener stays closed, only the held connection could serve the request. The front cannot tell that the two belong to one pool, and lending gave callers each other's answers, which is worse.
- **Tests:** `TestARequestThatAHoldMadeReconnectOutlastsAClosedListener` in `internal/client/front`, and `TestARequestThatAHoldMadeReconnectIsServedThoughTheListenerStaysClosed`, expected to fail.
- **Tried:** To keep a fresh backend connection ready for each hold. It has carried no request, so any caller could take it. But servers give a worker to a connection that has yet to speak.
  Beside two such connections, a request to gunicorn 25.3 took 4.9 s with two threads, and had no answer in 8 s with a sync worker. Beside two that had been used, it took 1 ms. So that design would stall baseline in plain use, and was not built.
  With no spare and no lending, the only design left is never to hold an HTTP/1 answer.
