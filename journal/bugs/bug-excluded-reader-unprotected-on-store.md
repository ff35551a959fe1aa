# A store did not protect an endpoint whose requests set Exclude

**Found by:** A tester, which is a model, at dba12d57. 0.4 did not have it.

**How it showed:** The store's slow read was 63 ms where it should have been 3, and the endpoint's p99 up to 2.9 times as long. `ebb status` did not list it either.

**Cause:** An earlier fix kept excluded requests out of the leader's table of endpoints, so that they would take no place there. Stores and status read that table too.

**Fix:** They have a table of their own, which those read.

**Test:** `TestAStoreProtectsAQuickReaderWhoseRequestsAreExcluded`.

**Cost:** None.
