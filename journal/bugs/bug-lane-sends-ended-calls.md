# A lane sent calls whose context had ended

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** The server ran one in eight of the calls that had been cancelled, or were past their deadline.

**Cause:** Three `select`s each chose at random between the context and a channel that was ready.

**Fix:** The context is asked before the call connects, and again when its turn to be written has come. The server asks before it runs the handler. A plan's calls ask before they are sent.

**Test:** `TestACallWhoseContextHasEndedIsNotSent` in lane.
