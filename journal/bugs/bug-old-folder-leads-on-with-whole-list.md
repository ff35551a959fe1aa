# A moved pilot's old folder led on, though it had the whole list

**Found by:** A tester, which is a model. It came back with [the fix for abandoned moves](bug-abandoned-move-unseats-live-pilot.md).

**How it showed:** A pilot moved by a copy, and its old folder was started with the whole list. The copy then grew. The old folder went on leading, and the group lacked its stop and 20 of 20 records.

**Cause:** A node kept links only to seats with another id. So it hung up on its copy, and never heard of the seat that made it a stray.

**Fix:** It keeps the link to a copy of itself.

**What failed:** that alone. Each answer then made a live pilot take its abandoned copy for a grown group and reopen, through 175 terms in 8 s. Never reopening [lost records](bug-live-pilots-copy-loses-later-records.md), so it reopens once.

**Test:** `TestAnOldFolderThatKnowsOfItsCopyGivesWayOnceThatGrows`.

**Cost:** A copy that restarts beside such an old folder hears it, and may wait until it is restarted without it.
