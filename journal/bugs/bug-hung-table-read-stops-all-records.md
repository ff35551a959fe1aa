# A leader whose reads hung kept the lead

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** Nothing was acknowledged for the 30 s that were watched, beside two healthy followers.

**Cause:** Only syncs of the log were timed.

**Fix:** A node also counts the ticks for which one entry has been applying, and one read of a file has lasted. Either makes a leader hand over after 2 s, and counts against a follower as an heir. For applying, the heir must have applied more, so an entry that is slow everywhere moves nothing. Reads are timed apart because the controllers read before they propose.

**Test:** `TestALeaderThatSyncsButCannotAnswerHandsOver`.
