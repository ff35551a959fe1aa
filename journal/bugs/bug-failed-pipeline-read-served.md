# Python served a plan whose pipeline returned errors

**Found by:** A tester, which is a model.

**How it showed:** With `raise_on_error=False` and a replica that answered `MASTERDOWN`, 998 of 998 enhanced replies were made from failed reads.

**Cause:** Only an exception counted as a failure.

**Fix:** An error among a round trip's answers fails the read. The caller still gets the list that redis-py gave.

**Tests:** `test_an_error_that_a_pipeline_returns_fails_the_plan`, for all four kinds of client.
