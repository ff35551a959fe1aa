# Two old disks and a lagging node formed the group of three again, after it had grown to five

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** Their flags named five. They elected a leader without 1,102 of 1,209 acknowledged outcomes.

**Cause:** The configured list was surveyed only if the roster on disk had one seat.

**Fix:** With no leader in sight, a node also awaits each configured address that is not a past or present member. The roster remembers former addresses, so flags that still name a replaced node block nothing.

**Test:** `TestOldDisksWaitForConfiguredNodesThatTheyHaveNotHeardOf`.

**Later:** [flags as old as the disks](bug-old-flags-forget-growth.md).
