# Outcomes that went through the agent during an import were lost

**Found by:** A tester, which is a model.

**How it showed:** None of 500 arrived, and nothing was logged.

**Cause:** They were handed to an agent that could reach only the retired cluster.

**Fix:** The hand-over is gone. [The spool](../outcomes-in-a-spool.md) keeps an outcome until a ledger has answered.

**Tests:** `test_what_a_process_leaves_is_sent_by_one_with_another_address_that_records_nothing`.
