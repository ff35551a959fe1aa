# A refused import took the estimates and not the users' hashes

**Found by:** A tester, which is a model.

**How it showed:** `ebb import --folder` was refused beside a ledger node of 0.4, and the target then served until the import was repeated. The hashes of 740 of 740 returning users changed.

**Cause:** [The new refusal](bug-import-in-upgrade-lifts-withdrawal.md) came between the estimates and the key. By the next try the target had users of its own, and rightly kept its key.

**Fix:** The key goes in a call of its own, before the refusal. That costs an import one more write.

The same tester saw [another cause](bug-import-ends-before-clients-have-its-key.md) of changed hashes.

**Test:** `TestWithdrawalsAreNotImportedBesideALedgerNodeOfVersion04`.

## An import that was cut short

A tester read that the same follows if an import ends between the signing keys and the controllers' state, and one late outcome reaches a target with a configuration before it is repeated. The target is live by then, and keeps its own key.

**Fix:** The users' key also goes before the signing keys. That costs one more write.

**Test:** `TestAnImportGivesTheUsersHashesBeforeItsTokensAreHonored` checks that order at each of the command's messages.
