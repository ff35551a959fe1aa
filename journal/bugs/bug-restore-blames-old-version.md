# A restore failed beside a failed disk, and said to upgrade that node

**Found by:** A tester, which is a model, while trying to break the fix that caused it.

**How it showed:** The estimates were refused while one node was `disk_failed`.

**Cause:** The fix for `older-backup-wins` took a node that names no voters for an old one.

**Fix:** A node says which commands it knows.

**Test:** `TestANodeThatKnowsNoGroupIsNotTakenForAnOldOne` in internal/value/ledger.
