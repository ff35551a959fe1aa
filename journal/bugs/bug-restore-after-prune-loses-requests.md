# A copy of a pruned ledger reported fewer requests

**Found by:** A tester, which is a model.

**How it showed:** The source counted 3,562 requests and its restored copy 3,092, which blamed lost notices.

**Cause:** A gap in a block of IDs is taken for lost notices. The source remembers the pruned IDs, and a backup does not.

**Fix:** A scan of a pruned ledger gives a notice to each outcome that the source judges fair, if it has not sent the first ID of that outcome's block. The format is the same, so 0.4 restores it. A rescued folder does so too.

**What failed:** giving those notices at once. Where records arrive out of order, a block's first ID comes later, and one test's backup grew by 16%. Such outcomes are now held until the scan ends, or 32,768 wait.

**Rejected, by reasoning:** trusting a run that ends its block lets twice as many of an outage's clicks count. Marking the pruned IDs as known in the copy would make it refuse them from an older backup.

**Cost:** a copy has up to 63 more rows for each block of IDs that a prune cut, all of them notices. A pruned ledger's backup decodes every block, as a thinned one's already did.

**Left:** a backup that was made before this fix lacks those notices.

**Test:** `TestACopyOfAPrunedLedgerCountsAsManyRequests`. Every scan in the package's tests must add exactly the notices that their helper counts from the stored rows.
