# One baseline call kept a proxy unready for good, once its first warm-up had hung

- **Found by:** a tester, which is a model, while trying to break [the fix](bug-hung-warmup-never-ready.md) that caused it.
- **How it showed:** A backend dropped calls while it loaded, and one probe came through the baseline port. `/readyz` stayed 503, though the backend served baseline.
- **Cause:** The hung calls rightly kept their slots, so no warm-up could follow, and readiness waited for one. The same went for a proxy that was switched off before its first warm-up.
- **Fix:** With `--baseline`, readiness goes by the probes alone once a warm-up cannot run for either reason. Extra work still waits for the warm-up.
- **Not the same mistake:** Without `--baseline`, readiness is that of extra work, which has no slot. A warm-up that waits for busy slots or a rest gets its turn when baseline is sent elsewhere.
- **Test:** `TestBaselineIsNotKeptAwayByAWarmUpThatCannotRun` in `internal/host/proxy`.
- **Cost:** a backend that passes its probe while it loads for longer than `--timeout` may get baseline early. `--health` avoids that.
