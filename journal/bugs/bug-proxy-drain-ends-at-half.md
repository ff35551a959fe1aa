# The proxy's drain ended at half of its stated time

- **Found by:** a tester, which is a model.
- **How it showed:** With `--timeout 10s`, every call failed from 10 s after SIGTERM, where the manual says 20.
- **Cause:** The second `--timeout` was only for calls in progress.
- **Fix:** New calls pass for twice `--timeout`, and those in progress then have one more.
- **Tests:** `TestBaselineThatKeepsComingPassesForTwiceTheTimeout` in `internal/host/proxy`.
- **Cost:** A proxy can take three times `--timeout` to exit.
