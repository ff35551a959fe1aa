# A restored pilot that changed its address unseated its healthy group

**Found by:** A tester, which is a model.

**How it showed:** A grown pilot's image ran at a temporary address, and then at its own. The two sound nodes dropped out, a confirmed stop was gone, and an export lacked 1,100 of 1,600 outcomes.
`ebb members add` on such a node, tried on real processes, took the ledger down in the same way.

**Cause:** A roster's version is its index in the log, and nodes take the highest that their cluster reports. A strayed node writes a roster when it moves or is given a seat, at an index of another history.

**Fix:** Until a group of one has a second voter, its rosters keep the version at which it became alone (`lone_since`), and are ordered by that first. So the group that grew from it outranks whatever it changes by itself.
It counts as strayed with such a roster too, and gives the group its records.

**What failed:** leaving out of a group's view every node that reports such a roster. A learner that has just been promoted still does, and the next `members add` was refused. Only the voter of such a roster is left out.

Review found two faults in the first draft. A learner kept its old marks, so news of its promotion could make it a stray, and stop a group of two. Only the voter keeps them now.
And a process that came back from a snapshot, which leaves no mark, went on leading once it had a second seat. It now gives way to any roster of several voters that it did not propose.

**Rejected on paper:** giving a move no new version. Later changes in old logs name the version that they build on, and would be dropped at a replay.

**Tests:** `TestWhatAnOldDiskChangesByItselfDoesNotUnseatItsGroup`, `TestAStrayedPilotThatWasGivenAnotherSeatGivesWay` and `TestALearnersOldMarkDoesNotMakeItAStrayWhenItIsPromoted`.
The tester's script was lost. A new one, on real processes, loses 1,000 of 1,550 outcomes and the stop by either trigger without the fix, and nothing with it.
Growing with a kill in the middle, shrinking to one, growing again and restoring passed in 12 runs of 12, ten of them mixed with 48a21cb.

**Left:** An operator may grow the strayed node into a second whole group, with empty nodes, while the first is out of reach. Both then have one id, and the higher index wins. `TestAnOldDiskThatIsGrownAgainDoesNotUnseatItsGroup` is expected to fail.
Marks would show the fork only if the pilot had restarted between its image and its growth, and would not say which side to keep. A node that strays under 48a21cb is not covered either.
