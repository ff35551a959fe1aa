# `members replace` with a mistyped old node said that it was done

**Found by:** A tester, which is a model.

**How it showed:** With the new node already seated, any old address gave exit status 0, and the real old node kept its seat.

**Cause:** That state was taken for a repeat of a finished command.

**Fix:** It is a repeat only if the roster lists the old address as a former member.

**Test:** `TestReplaceRefusesAnOldNodeThatNeverHadASeat`.

**Cost:** repeating a replacement that 48a21cb made is refused, with the list of seats.
