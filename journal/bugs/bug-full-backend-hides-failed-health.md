# A full backend was never probed

- **Found by:** a tester, which is a model, while trying to break [the fix that caused it](bug-probe-gets-baseline-refused.md).
- **How it showed:** `/readyz` stayed 200 while a full backend answered 500 to everything.
- **Cause:** The probe was left out for as long as the backend answered any call.
- **Fix:** One goes in at least every 2 s.
- **Tests:** `TestAFullBackendIsProbedOnlyNowAndThen` in `internal/host/proxy`.
