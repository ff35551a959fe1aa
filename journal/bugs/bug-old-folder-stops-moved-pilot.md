# A pilot's other copy keeps it from leading

**Open.** Each of three rules for choosing between two copies broke another case: see [the first](bug-abandoned-move-unseats-live-pilot.md), [the second](bug-old-folder-leads-on-with-whole-list.md) and [the third](bug-live-pilots-copy-loses-later-records.md).

**Found by:** A tester, which is a model, in three forms. Each needs two copies of one pilot's folder that both run.

**How it showed:**

- The old folder called the moved pilot, which then did not lead after a restart. This came with the link that the old folder now keeps. We kept that link, since without it the old folder leads beside the grown group for good.
- A moved pilot that had once heard its old folder grew to three. All showed as whole, but one death left no leader.
- A live pilot waited for its abandoned copy, so `ebb members add` went to the copy, and the group had no stop.

**Cause:** The two share an id, so each takes the other's committed entries as owed.

**Test:** `TestAPilotThatMovedByACopyOwesNothingToItsOldFolder` is expected to fail.
