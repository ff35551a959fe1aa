# A new leader dropped a cut that was under 3 s old

**Found by:** A tester, which is a model, at 866f7b5c.

**How it showed:** Inside its rest the plan had 142 attempts a second, and 140 requests failed.

**Cause:** A cut waited for the next periodic save.

**Fix:** A new rest, or a limit of the safe start, is saved at once. Only a leader that ends during that one write still loses it.

**Test:** `TestACutIsInASaveAsSoonAsItIsInTheTerms` in internal/control/services.
