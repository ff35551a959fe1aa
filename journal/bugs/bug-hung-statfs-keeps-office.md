# A leader whose `statfs` hung never handed over

**Found by:** A tester, which is a model.

**How it showed:** Every record waited, beside two sound nodes.

**Cause:** Each batch measured the disk first. So none reached the log, and it is a stalled write that makes a leader hand over.

**Fix:** One measurement runs at a time, and after 1 s callers go on with the last. If writes hang too, the leader hands over. If they do not, records are taken.

**Test:** `TestARecordReachesTheLogThoughTheDiskCannotBeMeasured` in internal/value/ledger.
