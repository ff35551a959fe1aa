# `ebb members` called the present members foreign

**Found by:** A model, as a lead. Another reproduced it in a test.

**How it showed:** Two members had been overridden, and the third came back with the history that they gave up. A command that knew only its address showed the two as `foreign`, and the third as a member.

**Cause:** The command chose the node that speaks for the group before it had asked the members that it learned of from that node.

**Fix:** It chooses again once all have answered, among the nodes of the same group.

**Test:** `TestANodeThatHoldsWhatAnOverrideGaveUpStaysOut`.
