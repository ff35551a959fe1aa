# A backend's 101 took a slot of the proxy for good

**Found by** a tester, which is a model.

**How it showed.** A plan copied `Connection: Upgrade` from its caller, and the backend took the upgrade. After two such calls on two slots, no extra work ran again, with nothing in the log.

**Cause.** After a 101, `http.Transport` hands the connection over as the body and stops watching the context, so reading it outlasted `--timeout`.

**Fix.** The proxy takes the headers that speak of one connection out of requests and answers. A 101 that comes all the same fails the call and closes the connection.

**Test.** `TestExtraWorkCannotSwitchProtocols` in `internal/host/proxy`.

**Cost.** None. Nothing else was tried.
