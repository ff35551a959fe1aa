# A moved pilot and its stray waited for each other

**Found by:** A tester, which is a model.

**How it showed:** A pilot moved, and its old disk then led alone for more terms. Restarted with the whole list, the moved pilot waited for the stray's entries, and the stray for a leader.

**Cause:** Only a group of several seats left strays out of what it heard.

**Fix:** A group of one leaves out a node that takes itself for the only voter, and whose id has no seat.

**Test:** `TestAGroupShrunkToOneOwesNothingToAStray`.

**Left:** A pilot that moved by a copy shares its id with the old folder. Preferring the copy [unseated a live pilot](bug-abandoned-move-unseats-live-pilot.md), so only an operator can say which is real.
`TestAPilotThatMovedByACopyOwesNothingToItsOldFolder` is expected to fail.
