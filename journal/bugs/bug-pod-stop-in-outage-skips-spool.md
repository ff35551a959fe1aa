# A pod that stopped during an outage lost its outcomes, though it had a spool

**Found by:** A tester, which is a model.

**How it showed:** 300 of 300 were lost with no line in any log. With the agent killed instead, none was.

**Cause:** Python preferred a draining agent's memory to the disk.

**Fix:** The hand-over is gone. [The spool](../outcomes-in-a-spool.md) keeps an outcome until the ledger has answered.

**Tests:** `test_what_a_process_leaves_is_sent_by_one_with_another_address_that_records_nothing`, and `TestEveryClientConformsHoweverItEnds` in cmd/ebb.
