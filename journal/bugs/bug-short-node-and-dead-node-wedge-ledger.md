# With one node down, records used up a short node's reserve

**Found by:** A tester, which is a model. For a short leader it came with [the handover](bug-full-leader-keeps-office.md).

**How it showed:** The short node ran out of room, ballast and all. The returning node then waited for it, so nothing could be backed up or pruned.

**Cause:** A voter that did not answer counted as one with room.

**Fix:** A node says when only three ballasts' worth of its reserve is left. Records are refused while no majority answers without such a node.

**Test:** `TestRecordsDoNotUseUpTheReserveOfANodeThatTheMajorityNeeds` in internal/value/ledger.
