# A grown pilot's first node led alone on an old disk

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** With its disk and flags from before the growth, it led beside the real leader for good. A stop was undone, and records were split between two histories.

**Cause:** A lone voter with no list surveyed nobody, and took no notice of those who called it.

**Fix:** Probes name their sender, and a node probes back. A lone voter listens for 0.5 s at each restart, and so rejoins without having led. If it is cut off for longer it does lead, since nothing tells it from a pilot. It gives way when it hears of the group, and stays out until it is emptied: it marks each lone start in its identity, and the roster keeps the marks that were there at the growth.

**Test:** `TestAGrownPilotWhoseConfigurationNamesNobodyElse`.

**What went wrong:** the first version noticed only while it still led. Under the race detector the real leader's append came before the probe's answer, and the two logs mixed. A node that takes itself to be alone takes no Raft message.

**Cost:** a pilot takes 0.5 s longer to restart.
