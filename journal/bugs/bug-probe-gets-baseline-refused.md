# The proxy's probe took a full backend's last slot

- **Found by:** a tester, which is a model.
- **How it showed:** Before a backend that answers 429 past 8 calls, 6 of 6,910 calls of 8 callers were refused, with no plan.
- **Cause:** A probe needed no slot, and could overtake a call that was still being sent.
- **Fix:** A probe takes the next free slot. If none comes in 250 ms it is left out, and the last verdict stands, [for 2 s at most](bug-full-backend-hides-failed-health.md).
- **Tests:** `TestAFullBackendIsProbedOnlyNowAndThen` in `internal/host/proxy`.
- **Left:** If no slot comes free while probes wait, one goes in every 2 s, and can overtake an upload that is still arriving.
