# A ledger that was rebuilt from an old disk could lift a withdrawal

**Found by:** A tester, which is a model, as a lead. A test with three nodes confirmed it.

**How it showed:** After `ebb members rebuild`, the ledger gave its earlier gain as proven. The controllers end a withdrawal on that, though the records that showed the harm may have been lost.

**Cause:** As [for a restore](bug-ledger-restore-lifts-withdrawal.md), but a rebuild or an override marked nothing.

**Fix:** In a history that comes from either, a node marks the estimates before it first gives any. It uses the command of a declined restore, so the log's format is the same.

**Considered:** Storing that the mark was made would need a command that 0.4 cannot apply. Marking in the rebuild's own call would miss a crash just after it.

**Test:** `TestALedgerThatIsRebuiltAcquitsNoPlanOnTheRecordsThatItHasLeft`.

**Cost:** In a ledger that was ever rebuilt or overridden, each process marks once when it first leads. A withdrawn plan then needs new exploration to return.
