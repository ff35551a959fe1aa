# A strayed pilot whose seat was gone never gave its records

**Found by:** A tester, which is a model.

**How it showed:** A grown pilot's first node was replaced. Its old image took 100 outcomes, and then heard its group. It failed for ever with "no address was given for the ledger".

**Cause:** It took the group's addresses from what it tells callers, which is nothing for a node with no seat.

**Fix:** It takes them from the leader's answer. Also, a node counts as strayed only if its own disk gives it the one vote. One that was removed from a group of two did not have that, and was called strayed.

**Tests:** `TestAStrayedPilotThatHasLostItsSeatGivesItsData` and `TestANodeThatWasRemovedFromAGroupOfTwoIsNotByItself`.
