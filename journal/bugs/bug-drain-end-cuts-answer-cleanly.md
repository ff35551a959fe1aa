# At the end of a drain, a cut answer looked whole

**Found by** a tester, which is a model.

**How it showed.** An answer with no stated length was still streaming at twice `--timeout` after SIGTERM. 11 of 40 ended in a FIN, and curl exited 0 with two thirds of the body. A second signal, or SIGKILL, did so every time.

**Cause.** The socket was told to reset only at the last moment, by a goroutine that raced with a plain close.

**Fix.** Both sockets are set to reset from the start, and that is lifted only when the other end has ended cleanly. So every other close is a reset, the kernel's for a killed process too.
The sockets are closed under their TLS, whose own close would announce a clean end.

**Test.** `TestAnAnswerThatIsCutEndsInAReset` in `internal/host/conduit`.

**Cost.** Four `setsockopt` calls a connection. A killed proxy resets idle connections too, and drops what it had yet to deliver on them. Nothing else was tried.
