# With a hung disk `ebb stop` failed, and extra work went on

**Found by:** A tester, which is a model. 48a21cb has it too. Another found it as `stalled-disks-defeat-stop`.

**How it showed:** A pilot's disk hung. `ebb stop` said that no controller answered, which the runbook took to mean that extra work had ended. 25 s later 95% of replies were enhanced.

**Cause:** Leases need a quorum's word and no disk. A stop bound only once it was written.

**Fix:** A leader obeys a stop from when it proposes it, for as long as that waits, even if the command has gone. `ebb status` says that it is unsaved. A change that times out asks once more whether a leader answers, and then says so.

**Not chosen:** Granting nothing while writes stall. A slow disk would then end extra work that nobody wants stopped.

**Test:** `TestAStopBindsWhileAHungDiskKeepsItFromBeingSaved` in internal/ops/server.

**Cost:** A change that fails takes up to 0.4 s past its `--timeout`. A stop that is lost in an election may pause extra work until the next leader. A limit or a configuration still binds only once saved, and the command fails until then.
