# The front never closed an idle caller

- **Found by:** a tester, which is a model.
- **How it showed:** A service that leaves its connections for the server to close took the front to its limit on files, and every further call failed.
- **Cause:** The backend's idle close is not passed on, and nothing took its place.
- **Fix:** Idle callers with no backend connection are limited to a quarter of the files, and 4,096. The longest idle makes room, and at the limit a backend's `Connection: close` is passed on (`idlers.go`). A fixed timeout was rejected, since it would cross requests that succeed directly.
- **Tests:** `TestTheLongestIdleCallerThatTheBackendHasClosedMakesRoom` in `internal/client/front`.
