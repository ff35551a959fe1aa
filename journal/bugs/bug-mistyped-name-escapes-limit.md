# A segment or user of an unexpected type escaped its limit or the holdout

**Found by:** A tester, which is a model.

**How it showed:** A Python service passed `array([b'minors'])` as the segment, and over half of its requests were enhanced under `max_coverage: 0%`. Held-out users who came as floats were enhanced too.

**Cause:** The client called `str` on any value. The same text can come from Java, or in a header of the front's.

**Fix:** Python takes only types whose text is certain. The agent and the front refuse text that looks like a printed list, string or object, a user that looks like a float, and a segment that is not UTF-8. In every client, an unknown segment `7.0` takes the terms of `7`. The front reads a header with commas as repeated headers. An outcome names no segment or user, since those are in its signed token.

**Rejected, by reasoning:** Reading a whole float as its integer, since a 32-bit float has already lost a large id. Unwrapping a list of one, which would be another guess. Refusing a segment such as `17.0`, which may be a version. The check of printed forms is a list and cannot be whole, but text has no type to check. Go's SDK has no such check, since its caller chooses the string.

**Tests:** `test_a_name_of_another_type_gets_no_plan_and_is_logged`, `TestANameThatCouldEscapeItsLimitGetsNoPlan`, `TestAUserOrSegmentThatCouldEscapeItsLimitIsRefused` and `TestANameThatIsAPrintedValueIsRefused`.
