# A pilot that was killed as it grew took itself for strayed

**Found by:** Reading. It came with [bug-moved-stray-unseats-its-group](bug-moved-stray-unseats-its-group.md), whose twelve runs of growth had missed it.

**How it showed:** On real processes, a pilot with slow syncs added a node of 48a21cb, and was killed just as that got its vote. It came back `removed`, and the ledger stayed down.

**Cause:** Its database did not yet hold the promotion, and the old node reported that roster without the pilot's marks.

**Fix:** A pilot that has begun to grow has not strayed from a roster whose change is in its own log.

**Test:** `TestAPilotHasNotStrayedFromARosterThatItsOwnLogHolds`.
