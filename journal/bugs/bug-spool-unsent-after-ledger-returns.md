# Saved outcomes stayed unsent if the next client started during an outage

**Found by:** A tester, which is a model.

**How it showed:** 300 of 300 were missing a minute after the ledger's return.

**Cause:** Python looked in the folder only on connecting, or after the ledger had taken a new outcome.

**Fix:** A thread looks from the client's start, every 10 s, and sooner after a failure.

**Tests:** `test_what_a_process_leaves_is_sent_by_one_with_another_address_that_records_nothing`.
