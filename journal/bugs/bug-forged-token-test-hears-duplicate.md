# The test of a token with a new key could hear of a duplicate

**Found by:** Six copies of the ledger's tests on eight busy cores, with brief pauses.

**How it showed:** `TestWithNoControllerToAskATokenIsForgedOnlyOnceRelaysHaveSentTheirKey` got `DUPLICATE` for `RECORDED`, in 5 of 732 runs.

**Cause:** The test was wrong. Its call lasts 1.5 s, and the client sends it again if the node is silent for half a second. Either status acknowledges the record.

**Fix:** It takes either, and requires that the call added exactly one row. It passed 1,220 runs, 4 of them with a duplicate.

**What failed:** Pauses of up to 1.5 s alone, or spinning goroutines, did not show it in 776 runs.
