# A move that was given up unseated the live pilot

**Found by:** A tester, which is a model. It came with [the fix for a moved pilot's old folder](bug-moved-pilots-old-folder-joins-with-other-history.md).

**How it showed:** A copy of a pilot ran elsewhere for a second, and the pilot went on. When both later got the whole list, the pilot called itself strayed. Emptying its folder, as its note said, lost a stop.

**Cause:** Any copy that had taken a new address counted as the real group.

**Fix:** It counts only once an operator has added a seat to it. That still comes before the old folder could join.

**Test:** `TestACopyThatOnlyRanElsewhereMakesNoPilotAStray`.
