# A drain missed an HTTP/2 caller whose backend had not yet greeted

- **Found by:** a tester, which is a model, while trying to break the fix that brought it back.
- **How it showed:** SIGTERM came while the backend was paused. A caller that had just connected got no GOAWAY, and was cut off at the end of `--drain`.
- **Cause:** A GOAWAY may not precede the backend's settings, and it was tried only once.
- **Fix:** That the caller should leave is a state of the connection, and the greeting acts on it. The same path serves a lapsed certificate.
- **Test:** `TestADrainSendsAwayACallerWhoseBackendGreetsLate` in `internal/client/front`.
