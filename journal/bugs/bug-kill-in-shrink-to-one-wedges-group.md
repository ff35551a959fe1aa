# A kill as a group shrank to one left it with no leader

**Found by:** A tester, which is a model, by random kills. 48a21cb does the same.

**How it showed:** The staying node of two was killed just as the other's removal was committed. It never led again, and only a rebuild helped.

**Cause:** Its log held the removal, but not that this was committed. So Raft still asked for the vote of the other, which had applied it and left.

**Fix:** A starting node that hears that it is alone applies its log up to that change, if the log holds it.

**Test:** `TestTheLastVoterLeadsAfterAKillJustAsTheOtherLeft`.
