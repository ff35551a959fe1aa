# A plan's `submit` walked a whole `lru_cache`

**Found by:** A tester, which is a model.

**How it showed:** With 200,000 entries, one `submit` took 60 ms of the interpreter, and 6 of 1,428 requests got the plan. 0.4 did not have it.

**Cause:** The search for a plan's context took all that a callable refers to, which for a cache is every key and result.

**Fix:** Of a cache it takes only the wrapped function, and of any object at most 256 others. A `submit` takes 0.07 ms, and 1,255 of 1,475 requests got the plan.

**Test:** `test_a_cache_is_not_searched_for_contexts`.
