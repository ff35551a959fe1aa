# A closed cell held up every later stop

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** After a relay's pause and the loss of a cell's only client, `ebb stop --wait` timed out until the relay was restarted.

**Cause:** The cell was closed while it had permits, so the relay counted their plans as running for good.

**Fix:** A cell is kept until its last permit has ended.

**Tests:** `TestACellIsKeptUntilItsLastClientsPlansAreOver` in internal/dispatch/desk.

**Rejected:** Ending the permits at the close. Their client may only be cut off, and its plans still running.
