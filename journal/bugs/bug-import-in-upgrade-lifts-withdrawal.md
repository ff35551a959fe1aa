# An import during an upgrade had its withdrawal lifted

**Found by:** A tester, which is a model, at 2802e179.

**How it showed:** One follower of the target's ledger ran 0.4 during an import. Once it was upgraded and led, the withdrawn plan served 98% of requests, with no new outcome.

**Cause:** [The mark on older gains](bug-import-lifts-imported-withdrawal.md) is a side effect of a command that 0.4 applies without it. That node's estimates stay unmarked.

**Fix:** An import with withdrawals is refused while a ledger node answers as 0.4. That of a running cluster is refused before any change. A folder's withdrawals are known only once it is retired, so its records, keys, stops and limits come first. So do those of a cluster that makes its first withdrawal during the copy. Repeating the import completes it.

**Test:** `TestWithdrawalsAreNotImportedBesideALedgerNodeOfVersion04`.

**Cost:** Such an import waits for the upgrade, and up to 4 s for a node that hangs.

## A node that was down, or went back to 0.4

The refusal missed a node that was down during the import and returned as 0.4 (by reading), and one that went back to 0.4 afterwards (seen once).
Refusing while any node is silent would stop the rescue of a `foreign` member's folder.

**Fix:** Nothing that 0.4 has touched acquits a plan, whether or not there was an import.

- Version 0.5 adds a byte to the meta record, which every proposal writes. Earlier versions ignore it and write the record without it. A node that finds it missing leaves it off until it has applied a mark, and makes one before it gives any estimate. That covers a database that was copied from a node of 0.4 too.
- A ledger's answer says that it heeds marks. The leading controller lets no other answer end a withdrawal or show a guardrail kept.

**A wrong guess:** that a full fix must keep the import's time with the withdrawal.

**Tests:** `TestANodeThatAppliedAnImportAsVersion04LiftsNoWithdrawal` and `TestALedgerOfVersion04AcquitsNoPlan`. The first was expected to fail, with a copy of the ledger from before the import in place of such a node. No node of 0.4 had written that copy, so the test now also writes the meta record as 0.4 does, and has moved to internal/value/ledger for that.
Once, the real 0.4 binary applied the mark's command on such a copy. It still gave the gain as proven, and the controller got it as unproven. After the upgrade the gain stood without the fix, and not with it.

**Cost:** One byte for each proposal, and a new field in the answer. While a node of 0.4 leads the ledger, no gain ends a withdrawal. After each upgrade from 0.4, a withdrawn plan needs new exploration to return.

**Left:** A controller of 0.4 still believes a ledger node of 0.4.
