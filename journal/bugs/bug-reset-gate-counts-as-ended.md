# A stop forgot a gate whose connection was closed on the way

**Found by:** A tester, which is a model, at af91bf8d.

**How it showed:** A TCP proxy died, and 22 s later a stop was confirmed at every gate, while that gate's handler ran on.

**Cause:** [The first fix](bug-stop-forgets-long-cut-off-gate.md) took a closed connection for the end of the process.

**Fix:** A gate has ended only if it gave notice before it closed, or if its port refuses the relay a second later.

**Test:** `TestAClosedConnectionAloneDoesNotShowThatAGateHasEnded` in internal/control/fanout, and `TestAStopCountsAGateThatHasLeftOnlyWhileItStillListens` in internal/ops/server.

**Not shown:** A firewall that rejects both directions looks like a closed port.
