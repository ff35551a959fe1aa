# A replica never became ready after its backend restarted

- **Found by:** a tester, which is a model, while trying to break [the fix that caused it](bug-replica-proxy-forgets-hung-calls.md).
- **How it showed:** A backend drops calls while its model loads. At its second start, hung warm-ups kept all 4 slots.
- **Cause:** Warm-ups were given up only until the proxy's first readiness.
- **Fix:** A probe that fails without timing out may be a restart, so warm-ups are given up again until one has succeeded.
- **Tests:** `TestAReplicasWarmUpsMayBeDroppedAtEachStartOfItsBackend` in `internal/host/proxy`.
