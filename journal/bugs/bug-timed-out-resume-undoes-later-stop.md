# A resume that had timed out undid a later stop

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** TCP delivered the request 6 s late, after a confirmed `stop --wait`, and over 1,000 jobs ran. A `limit` and an `apply` did the same.

**Cause:** A request said nothing of when it was sent.

**Fix:** Every change but a stop names the last change that its sender saw. The leader refuses it if it would undo a later stop, a lower limit or a configuration. It checks and commits under one lock. A sender of a configuration that is still waiting sends it again, so the last `apply` still wins.

**Test:** `TestAChangeThatArrivesLateUndoesNothing` in internal/ops/server.

**Not chosen:** Checking as the log is applied. A controller of 0.4 would apply what the others refuse.

**Cost:** One more round trip for each such change. A stop may wait for one other change to be written, though it binds before that. Commands of 0.4 name no change, and are taken as before.

**What failed:** At first a sender saw only saved changes, so a resume was refused if an earlier stop was still waiting for a disk. `TestAStopBindsWhileAHungDiskKeepsItFromBeingSaved` failed in 2 runs of 10. The sender's question now waits for changes in progress.
