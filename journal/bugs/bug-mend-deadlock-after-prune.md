# A damaged node and two starting ones waited for each other

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** After a prune and a full restart, the ledger stayed down beside two sound nodes.

**Cause:** The damaged node needs a copy that reaches the start of its log. The others had flushed less, and applied nothing until it answered their survey.

**Fix:** It says where its log starts, which is a committed entry, and a starting node that has that entry applies its log up to there.

**Test:** `TestADamagedNodeIsMendedByPeersThatHaveFlushedLess`.
