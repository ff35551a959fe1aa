# `ebb members` advised emptying another cluster's live node

**Found by:** A tester, which is a model.

**Cause:** A retired address that was still in the flags, and now ran another cluster's node, got the advice for a seated node with the wrong folder. Following it would have destroyed that cluster's copy.

**Fix:** With no seat here, the note says to leave the folder alone and take the address out.

**Test:** `TestMembersDoesNotAdviseEmptyingAnotherClustersNode`.
