# Respelling a plan dealt its users afresh

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** With `Heavy` for `heavy`, 22 of 28 users lost the plan, and its cost started again. Found twice: also as respelt-name-starts-afresh.

**Cause:** Clients deal users by a hash of the name in the terms, and the controller compared names as bytes.

**Fix:** The controller goes on using the spelling that a plan first had, and saves it. Hashing the key would have dealt users afresh at the upgrade. Caps are matched in any spelling too.

**Test:** `TestARespeltPlanKeepsItsUsers` in internal/control/policy.

**Left:** a controller group that is made anew takes the file's spelling.
