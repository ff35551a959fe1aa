# The agent took an exiting worker's outcomes and dropped them

**Found by:** A tester, which is a model.

**How it showed:** With recycled gunicorn workers, an outage of 30 s lost about 14,000 of 30,000.

**Cause:** Python took "100 Continue" for a receipt. The agent had the batch only in memory, and gave it up once 16,384 records waited.

**Fix:** The hand-over is gone. [The spool](../outcomes-in-a-spool.md) keeps an outcome until the ledger has answered.

**Tests:** `test_what_a_process_leaves_is_sent_by_one_with_another_address_that_records_nothing`, and `TestEveryClientConformsHoweverItEnds` in cmd/ebb.
