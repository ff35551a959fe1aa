# Setting EBB_SERVICE lifted a cell's cut

**Found by:** A tester, which is a model, at af91bf8d.

**How it showed:** Inside its rest, the plan had 78 attempts a second, and 17 requests failed.

**Cause:** A cell has a governor for each service that clients state, and the new name got an empty one.

**Fix:** When a service's clients first report a plan, it takes that plan's cuts from the cell's other services.

**Test:** `TestACutFollowsItsPlanToClientsOfAnotherService` in internal/dispatch.
