# A node with a damaged table sometimes exited at start

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** About one start in ten on busy cores ended with the advice to empty the folder.

**Cause:** Pebble reports some damage from the background. `Open` took it for mendable only if the opening itself had failed.

**Fix:** `Open` goes by the error alone.

**Test:** `TestOpenGivesUpOnDamageOnlyIfNobodyCanMendIt` tests that rule; it does not stage the race.
