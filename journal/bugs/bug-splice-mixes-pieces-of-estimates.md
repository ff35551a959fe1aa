# A splice could join two nodes' pieces of one estimator

**Found by:** A model, by reading. No release had it.

**How it showed:** In a test, a ledger with over 4,096 estimates of named outcomes did not load once some of their pieces were another node's.

**Cause:** Those estimators were saved as one stream, cut into pieces. Maps are saved in any order, so two nodes' streams differ, and a splice takes each key from either.

**Fix:** Each piece stands alone, and has the same 32 cells on every node. Version 0.4 neither writes nor reads pieces.

**Test:** `TestThePiecesOfTwoNodesCheckpointsCanBeMixed`.
