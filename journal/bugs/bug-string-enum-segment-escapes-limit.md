# A segment given as a `(str, Enum)` member escaped its limit

**Found by:** A tester, which is a model.

**How it showed:** About 140 requests of a segment with `max_coverage: 0%` were enhanced.

**Cause:** `str()` of such a member is its class and name.

**Fix:** Every text on the wire is the value that a string or an integer member equals.

**Tests:** `test_a_member_of_an_enum_counts_as_the_value_that_it_equals`.
