# A proxy's restart forgot hung calls that had begun to answer

**Found by** a tester, which is a model, while trying to break a fix.

**How it showed.** Two calls hung after their first byte, and the proxy was restarted. It sent two more, and all of baseline timed out.

**Cause.** The proxy reset any connection that had had a byte, so [the next proxy](bug-proxy-restart-doubles-hung-calls.md) could not see the backend's socket.

**Fix.** Only a whole answer allows the reset. The call owns its connection and closes it, since `http.Transport` closes one before its user knows how the answer ended.

**Tests.** `TestACallThatHangsInMidAnswerIsFoundForsaken` in `internal/host/proxy`, and `bench/cases/restart-forgets-half-answered-calls`.

**Cost.** A call that the proxy breaks off may keep a port for a minute.
