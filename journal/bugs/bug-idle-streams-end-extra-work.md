# Idle streams made baseline wait on a backend with free workers

- **Found by:** a tester, which is a model, while trying to break [the fix that caused it](bug-paused-stream-gets-baseline-refused.md).
- **How it showed:** With 7 idle streams and 8 slots, baseline waited behind extra work until the ration ended that: 1 answer was enhanced in 25 s, against about 320.
- **Cause:** Silent streams were always taken to keep their slots.
- **Fix:** They no longer count once the server has run a call beyond them, unless it has ever refused one.
- **Tests:** `TestSilentStreamsDelayNoCallOnceExtraWorkHasRunBeyondThem` and `TestIdleStreamsKeepNoCallBehindExtraWorkInABackendWithRoom` in `internal/host/proxy`.
- **Left:** If silent streams and extra work can fill the slots but never pass them, nothing is learned, and the ration bounds the waits.
