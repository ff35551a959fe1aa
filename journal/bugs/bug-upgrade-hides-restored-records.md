# The upgrade hid records that e6f8121 had restored

**Found by:** A tester, which is a model. It came with [bug-half-pruned-ledger-inflates-value](bug-half-pruned-ledger-inflates-value.md).

**How it showed:** e6f8121 restored an older backup, and then one from after a prune. It and 48a21cb exported all 5,300 outcomes from that folder, and the new code 2,591.

**Cause:** That release's restore set the ledger's prune time and deleted nothing. Reports took every row before that time for what a prune had left.

**Fix:** A prune saves its time under a key of its own, which a scan's head carries. Reports, exports and restores go by that alone, so stored data and backups of older releases show all that they did.

**Test:** `TestRecordsFromBeforeThePruneTimeThatAnOldRestoreSetStayInSight` in internal/value/ledger.

**Cost:** What an older release's unfinished prune left stays in sight, as it did there, until a prune is run again. Its folder cannot be told from this one.
