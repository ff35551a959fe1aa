# A stop was confirmed while the proxy kept runaway calls going

**Found by:** A tester, which is a model, while trying to break the fix that caused it.

**How it showed:** Three calls to a generating model ran on for as long as they were watched, after "Confirmed at every gate".

**Cause:** The fix for `hung-extra-calls-take-every-worker` never hung up, and took such calls off the gate's count.

**Fix:** A call that is written off still counts as running for a stop.

**Test:** `TestAHungCallCountsAgainstAStopUntilItEnds` in internal/host/proxy, and `TestAStopWaitsForACallThatTheProxyHasTakenForHung` in cmd/ebb.

**Undone:** hanging up on an answer that was still arriving after `--timeout`. A tester showed (`kept-alive-hung-calls-take-workers`) that a server can write while its worker is blocked, so baseline lost every worker again.

**Left:** a call that runs away keeps its slot, and holds up `stop --wait`, until the backend is restarted. [The stop says where](bug-stop-waits-without-saying-where.md).
