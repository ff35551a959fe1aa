# A stream that had paused no longer counted toward a backend's limit

- **Found by:** a tester, which is a model.
- **How it showed:** With two event streams that paused once for 0.7 s, 14 of 3,300 baseline calls got 429.
- **Cause:** The first lull ended the stream's slot in `admission` for good.
- **Fix:** A stream counts until it ends. While it is silent it keeps no extra work out, but a baseline call waits if extra work has what may be the last slot.
- **Tests:** `TestAStreamThatHasPausedStillCountsTowardAFullBackend` in `internal/host/proxy`.
- **Cost:** See [what silent streams cost](bug-idle-streams-end-extra-work.md).
