# A folder that strayed under 48a21cb joined a moved pilot

**Found by:** A tester, which is a model.

**How it showed:** As [with a newer folder](bug-moved-pilots-old-folder-joins-with-other-history.md): it got a vote, and its export lacked 49 of 150 outcomes.

**Cause:** Strays are known by their marks, and 48a21cb made none.

**Fix:** A pilot's folder with no marks counts as strayed if the group's only voter is another node. That group cannot need its vote.

**Test:** `TestAnUnmarkedFolderStaysOutOfAPilotThatMoved`.

**Cost:** Such a folder must be emptied even if it never ran again.

**Left:** Beside several voters it joins, as any old disk does. Keeping it out was rejected on paper, since a group that needs its vote would stop. `TestAFolderThatStrayedUnderAnOlderReleaseStaysOutOfAGrownGroup` is expected to fail.
