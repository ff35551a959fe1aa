# On slow disks a change failed whatever its `--timeout`, and took effect

**Found by:** A tester, which is a model. 48a21cb has it too.

**How it showed:** With syncs of 3 s, `ebb config rollback --timeout 40s` said that no controller answered. It had been made, so typing it again went two steps back. `stop --wait` never confirmed.

**Cause:** A command sends its change again after at most 5 s. The leader wrote each copy to the log before it answered, so no attempt could end in time.

**Fix:** The leader answers a change that it has already applied from its database. A change that does time out says that it may still take effect.

**Test:** `TestAChangeThatIsSentAgainWaitsForNoDisk` in internal/ops/server.

**Cost:** One read for each change. Longer attempts were not tried, since a hung server would hold up a stop for as long.
