# A null name took the unnamed outcome's place

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** `{"name": null, "value": 250}` was stored as the outcome with no name. The true one was then acknowledged as a duplicate.

**Cause:** `json.Unmarshal` reads null as the empty string, and `value` with an empty name meant the unnamed outcome.

**Fix:** `value` needs a name, and is otherwise refused as `bad_name`. The agent has the same parser. A null or empty name beside `outcome` is still taken, since that has one meaning.

**Test:** `TestAValueWithNoNameIsNotTakenForTheUnnamedOutcome`. `TestEachNameCountsOnceForATokenOverHTTP` asserted the old behavior, and now asserts the refusal.
