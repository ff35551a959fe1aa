# The proxy queued baseline for a stalled backend, and ran it after its callers had left

**Found by** a tester, which is a model.

**How it showed.** The backend was stopped, with a listen queue of 5. 200 callers gave up, and it then ran 197 of their requests. Directly it runs 6.

**Cause.** The proxy dialed for as long as the kernel would, without watching the caller. Such calls held no slot either.

**Fix.** A dial that takes over 50 ms counts as a call, and is given up once the caller has closed. The backend ran 6.

**Left.** Callers still connect and send, where directly they would fail to connect: the kernel accepts before the proxy knows that the backend will not. A caller that closes only its sending half looks like one that
has left, and is reset, with nothing sent to the backend. Only Linux tells of a close behind unread bytes.

**Test.** `TestACallerThatLeavesAFullListenQueueIsNotRunLater` in `internal/host/conduit`.

**Cost.** One timer a connection. Nothing else was tried.
