# A segment or user of an unexpected type escaped its limit or the holdout

**Found by:** A tester, which is a model.

**How it showed:** A Python service passed `array([b'minors'])` as the segment, and over half of its requests were enhanced under `max_coverage: 0%`. Held-out users who came as floats were enhanced too.

**Cause:** The client called `str` on any value. The same text can come from Java, or in a header of the front's.

**Fix:** Python takes only types whose text is certain, and Go and Java take only strings. A string is always a name, unless it is in the wrong encoding. Two readings hold in every client, and neither refuses a request. A user that is a whole number is its digits, however it is written. An unlisted segment has the lowest limit of what it may stand for: an integer, or an item between commas. An outcome names no segment or user, since those are in its signed token.

**What failed:** A second tester, also a model, broke the first fix in three ways.

- The agent and the front refused text that looked like a printed value. That excluded `[18-24]`, `'90s`, `shop.Ranker@2` and `[GET] /home` although they were configured, and 5 of 500 binary user ids. It still let through Java's records, `Optional.of(x)`, sets and printed enums. No list of shapes can do both, so it is deleted, and printed values are a known issue.
- The front refused any name with a comma, such as `[18, 25)`.
- Only clients read `7.0` as `7`. After about 2 s the controller gave `7.0` terms of its own, with no limit, and 205 of 272 requests were enhanced. The first test had fixed terms, so it could not see that. The limit is now looked up with the same readings, which also binds clients of 0.5.

**Rejected, by reasoning:** Reading a Python float as its integer, since a 32-bit float has already lost a large id. Unwrapping a list of one, which would be another guess. Holding any segment that contains a limited name to that limit, which would catch `non-minors`. Trimming every user, which would move binary ids in and out of the holdout at the upgrade.

**Tests:** `test_a_name_of_another_type_gets_no_plan_and_is_logged`, `TestANameThatCouldEscapeItsLimitGetsNoPlan`, `TestAnyTextIsAName`, `TestAUserOrSegmentIsAnyOneText`, `TestASegmentsOwnTermsKeepTheLimitOfWhatItStandsFor` and `TestAUserWhoseIDHasPassedThroughAFloatIsTheSameUser`.
