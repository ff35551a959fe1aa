# A leaving proxy waited for extra work with baseline's port closed

- **Found by:** a tester, which is a model, while trying to break [the fix that caused it](bug-proxy-restart-doubles-hung-calls.md).
- **How it showed:** A proxy was restarted in a lull of baseline, with one extra call stuck. It exited after 24.7 s, and 20 of 22 baseline calls were refused meanwhile.
- **Cause:** It closed baseline's port after 3 s of quiet, and only then waited for extra calls.
- **Fix:** It waits for those first. That time counts toward the limit on serving baseline, so the bound on an exit is as it was.
- **Test:** `TestBaselineIsServedWhileALeavingProxyWaitsForExtraWork` in `internal/host/proxy`.
- **Cost:** The 3 s of quiet begin when the last extra call has ended.
