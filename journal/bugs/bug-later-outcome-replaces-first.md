# Through the agent, a later value of an outcome replaced the first

**Found by:** A tester, which is a model.

**How it showed:** One thread recorded 1, and 20 ms later 2. The ledger kept 2 for 44 to 118 of 300 outcomes.

**Cause:** The agent gave each entry of a batch its own goroutine. Both clients also sent new outcomes ahead of retried and saved ones.

**Fix:** The agent records one value for each token and name in a batch, and calls the rest duplicates. The clients keep only the first waiting value, and send an earlier process's saved value in place of their own. Two running processes are still ordered by arrival, as two Go clients are.

**Tests:** `TestOnlyTheFirstGoodValueOfAnOutcomeInABatchIsRecorded`, the two `test_a_later_value_does_not_overtake_*`, and `testALaterValueDoesNotOvertakeOneThatIsToBeSentAgain`.
