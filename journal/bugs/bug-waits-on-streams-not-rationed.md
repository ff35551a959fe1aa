# Baseline's waits on streams were never rationed

**Found by** a tester, which is a model.

**How it showed.** Bursts over eight WebSockets waited for extra work, with p99 at 100 ms against 57, and the proxy never withdrew.

**Cause.** A wait was reported only when a whole call ended. A stream gave its slot back by another path, or kept it across many questions.

**Fix.** The ration counts questions, not calls: each time that a call or a stream comes to be owed an answer, until that begins or is given up. Unary calls, WebSockets and gRPC streams all pass through that one place.

**Test.** `TestAWaitOnAStreamIsRationed` in `internal/host/proxy`.

**Cost.** Bursts on streams cost as much harvest as bursts of calls. Nothing else was tried.
