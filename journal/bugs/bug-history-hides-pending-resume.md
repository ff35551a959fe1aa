# The history hid a resume that a hung disk was holding

**Found by:** A tester, which is a model, while it tried [the fix for rollbacks](bug-history-hides-pending-rollback.md).

**How it showed:** `ebb resume` timed out, and its error pointed to the history. That ended with the stop. When the disk returned, the stop was lifted.

**Cause:** The history waited only for configurations. We had guessed that the rest did not matter, since repeating them is harmless. But an operator also reads the history to learn that a change did not happen.

**Fix:** Every change that has been proposed stays in progress until its fate is known, and the history waits up to 1 s for all of them.

**Rejected on paper:** one lock for all changes, since a stop would wait behind the others. Also detaching a resume from its caller before it is proposed, since one held by a slow read could then pass a later stop.

**Test:** `TestTheHistoryLeavesOutNoChangeThatMayYetTakeEffect`, for `resume` and `stop`.

**Cost:** No history while any change is stuck.
