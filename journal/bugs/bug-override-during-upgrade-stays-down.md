# An override during an upgrade exited 0, and left the group down

**Found by:** A tester, which is a model. It came with the fix for [returning-node-diverges](bug-returning-node-diverges.md).

**How it showed:** The overridden node took a new cluster id, which its peers at 48a21cb could not follow. It stayed `foreign`, even once the dead node was back.

**Fix:** The override is refused, and changes nothing, while such a peer answers. The refusal says to upgrade that peer first. Starting the dead node also brings the group back.

**Not built:** overriding without a fork beside such peers. That is the bug which the fork removed.

**Test:** `TestAnOverrideIsRefusedBesideANodeThatCannotFollowIt`.
