# A front end that restarted lifted its cell's cut

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** After 6 s away, the plan went from 4 attempts a second to over 100, and baselines failed.

**Cause:** Only the cell and its clients held the cut, and a cell closes after 5 s with no client.

**Fix:** The relay keeps the governors of a closed cell that has cuts for 10 minutes, and gives them to the next cell of that name.

**Test:** `TestACutOutlastsTheRestartOfAllItsClients` in internal/dispatch/desk.

**Not shown:** If the relay and all the clients restart together, nothing holds the cut.
