# A prune by age deleted up to two hours too many

**Found by:** An author, which is a model, by reading `period.go`.

**How it showed:** In a test, the same prune across a pause reached later once the records before the pause had only kept tallies. A command whose clock was 50 minutes ahead of the leader's also deleted that much more.

**Cause:** A kept hour counted as busy from end to end, which shortened the gaps on both sides. The period was counted back from the command's clock alone.

**Fix:** Gaps reach across a kept hour. The period is counted from the earlier clock.

**Tests:** `TestAPruneByAgeKeepsNoLessForAKeptTallyThanForItsRecords`, `TestAPruneByAgeGoesByTheEarlierClock`.
