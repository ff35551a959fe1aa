# A stop missed inherited calls while the backend was unhealthy

- **Found by:** a tester, which is a model, while trying to break a fix.
- **How it showed:** A restarted proxy with no `--warmup` knew of two hung calls, and its backend failed its probes. `ebb stop --wait` was confirmed.
- **Cause:** Such a proxy joined its pool only after a probe had passed, so the leader never asked it.
- **Fix:** A proxy with noted calls joins at once, withdrawn, as one that must warm up does.
- **Test:** `TestAProxyWithInheritedCallsJoinsThoughItsBackendIsDown` in `internal/host/proxy`.
- **Cost:** With no controller in reach, such a proxy is ready 3 s later.
