# With no id, another cluster's ledger acknowledged records

**Found by:** A model, trying to reproduce the stated limit on processes that have no cluster id.

**How it showed:** A relay started while another cluster's ledger was at its ledger's address. It followed its own controllers, taught that ledger their signing key, and had its records acknowledged there. Its own ledger never got them.

**Cause:** A process with no id learns the two halves of the id apart, and a call named only the half of the group that it was for.

**Fix:** A call of the ledger also names the caller's controllers. The node refuses it if its own are others.

**What was rejected:** Requiring an id of every cluster. `ebb server --bootstrap` draws its id only as it starts, and clusters of 0.3 and 0.4 that have none must go on. The guides for several machines already give one to every process.

**What remains:** A ledger node with no id that lists no controllers, or has not reached them since it started, has nothing to compare with. If the other cluster has taken the controllers' addresses too, the process joins it whole, and sees just what it would if that one were meant. Tokens of its own cluster are then `foreign` and are never acknowledged, but a stop goes to the other cluster. A single node's two copies, and controllers made anew on empty disks, are as [before](../identity-by-construction.md#what-no-design-removes).

**Cost:** After controllers are created anew with no id, ledger nodes must be restarted like the other servers.

**Test:** `TestWithNoIDAnotherClustersLedgerAtTheLedgersAddressTakesNoRecord`.
