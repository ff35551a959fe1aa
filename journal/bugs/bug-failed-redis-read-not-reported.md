# A failed Redis read with its own timeout did not narrow the store's limit

**Found by:** A tester, which is a model, by reading. [The fix for a dead replica](bug-dead-replica-fails-shared-read.md) caused it, so no release has it.

**How it showed:** Only in a test. The dispatcher was not told of a read that had no connection, or that a replica refused, if the read had a timeout or was detached.

**Cause:** Offering such a read to baseline's client ends its plan, and a read that ends after its plan is taken to have been cut short.

**Fix:** The failure is reported first.

**Test:** `TestAFailedRedisReadWithItsOwnTimeoutIsReportedToTheDispatcher` in `internal/client`.

## The report was itself a read

That fix reported through a second `Read`, which asked for a turn again. A plan that had ended gets none, so a detached read that failed after its plan's end was not reported. A model found that by reading.
`client.ReadFailed` now reports within the read's own turn. `TestADetachedRedisReadThatFailsAfterItsPlanHasEndedIsReportedToo` shows it.
