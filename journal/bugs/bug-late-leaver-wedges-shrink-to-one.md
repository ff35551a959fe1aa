# A group that shrank to one had no leader, if the other node left a moment late

**Found by:** A tester, which is a model, trying [the fix for a kill at that point](bug-kill-in-shrink-to-one-wedges-group.md).

**How it showed:** The staying node was killed while the leaving one was paused for a second. It then had no leader until another restart.

**Cause:** Only start-up applied a removal on the leaver's word, and that word came after it.

**Fix:** A node with no leader that hears that it is alone, by a change in its own log, reopens its folder.

**Test:** `TestTheLastVoterLeadsIfItHearsOnlyLaterThatTheOtherLeft`.
