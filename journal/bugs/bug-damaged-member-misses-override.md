# A damaged member was not mended after an override

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** It copied nothing for 60 s, and showed as `foreign`.

**Cause:** Only start-up followed an override, and that needs a database.

**Fix:** Following needs only the identity and the log, so a damaged node does it when it opens its folder. A member whose disk fails in a history that an override continues shows as `disk_failed`.

**Test:** `TestADamagedNodeFollowsAnOverrideThatItMissed`.

**Left:** a member whose disk is full cannot save the fork, and so does not drop its data to rejoin.

## A full disk (open)

The fixer, a model, found that by reading. `dropIfOutdated` counts only peers with the history number that the member has saved, so it finds no majority that covers it. Free some room, or empty its folder if the others are sound.
No fix was tried: it must first prove, from a log that it cannot open for writing, that it holds nothing which the override gave up. `TestANodeWhoseDiskWasFullDuringAnOverrideDropsWhatTheGroupHasShed` is expected to fail.
