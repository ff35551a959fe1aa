# A copy of a pruned ledger reports fewer requests

**Found by:** A tester, which is a model.

**How it showed:** The source counted 3,562 requests and its restored copy 3,092, which blamed lost notices.

**Cause:** A gap in a block of IDs is taken for lost notices. The source remembers the pruned IDs, and a backup does not.

**Fix:** None yet, for lack of time. Trusting a run that ends its block would mend it, but lets twice as many of an outage's clicks count. A backup would have to carry the pruned IDs of the blocks that the prune cut.

**Test:** `TestACopyOfAPrunedLedgerCountsAsManyRequests` is expected to fail.
