# A hold let the backend's idle timeout end an HTTP/2 connection

- **Found by:** a tester, which is a model.
- **How it showed:** With a plan of 2.5 s and an idle timeout of 2 s that sends no GOAWAY, 118 of 4,800 httpx calls failed.
- **Cause:** To the backend a held call is over. Its close reached the caller right behind the held answer, and crossed the next call.
- **Fix:** A hold that is not gRPC's ends once the backend has had no call on the connection for 750 ms. Sending the caller away instead was rejected, since [a GOAWAY fails some callers](bug-drain-fails-calm-http2-callers.md).
- **Tests:** `TestAHoldEndsBeforeItWouldCostTheCallerAnything` in `internal/client/front`.
- **Cost:** A caller that makes one call at a time over such a connection gets no plan that outlasts baseline by more. In the case 5 of 6,208 answers were enhanced, against 2 to 9 a run before.
