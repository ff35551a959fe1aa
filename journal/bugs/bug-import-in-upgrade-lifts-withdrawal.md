# An import during an upgrade had its withdrawal lifted

**Found by:** A tester, which is a model, at 2802e179.

**How it showed:** One follower of the target's ledger ran 0.4 during an import. Once it was upgraded and led, the withdrawn plan served 98% of requests, with no new outcome.

**Cause:** [The mark on older gains](bug-import-lifts-imported-withdrawal.md) is a side effect of a command that 0.4 applies without it. That node's estimates stay unmarked.

**Fix:** An import with withdrawals is refused while a ledger node answers as 0.4. That of a running cluster is refused before any change. A folder's withdrawals are known only once it is retired, so its records, keys, stops and limits come first. So do those of a cluster that makes its first withdrawal during the copy. Repeating the import completes it.

**Test:** `TestWithdrawalsAreNotImportedBesideALedgerNodeOfVersion04`.

**Cost:** Such an import waits for the upgrade, and up to 4 s for a node that hangs.

**Left:** A node that is down during the import and returns as 0.4 (by reading), or one that goes back to 0.4 afterwards (seen once). `TestANodeThatAppliedAnImportAsVersion04LiftsNoWithdrawal` is expected to fail, with a copy of the ledger from before the import in place of such a node.
Refusing while any node is silent would stop the rescue of a `foreign` member's folder. A full fix must keep the import's time with the withdrawal, and was not built.
