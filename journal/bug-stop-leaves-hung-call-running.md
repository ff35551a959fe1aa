# A stop was confirmed while the proxy kept runaway calls going

**Found by:** A tester, which is a model, while trying to break the fix that caused it.

**How it showed:** Three calls to a generating model ran on for as long as they were watched, after "Confirmed at every gate".

**Cause:** The fix for `hung-extra-calls-take-every-worker` never hung up, and took such calls off the gate's count.

**Fix:** A call that is written off still counts as running for a stop. An HTTP answer that is still arriving after `--timeout` is hung up on, since a backend that writes will notice.

**Test:** `TestAHungCallCountsAgainstAStopUntilItEnds` and `TestAnAnswerThatRunsOnPastTheTimeoutIsHungUpOn` in internal/host/proxy.
