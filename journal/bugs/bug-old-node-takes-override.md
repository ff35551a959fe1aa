# A node of 48a21cb took an override

**Found by:** A tester, which is a model.

**How it showed:** In mid-upgrade, overrides of two old nodes exited 0. An upgraded node then returned, voted, and exported from the history that had been given up.

**Cause:** The refusal ran in the node that was named, and an old one has none. Nor does it fork.

**Fix:** The command asks that node first, and refuses if it is old and has no leader.

**Test:** `TestANodeThatWouldNotForkIsNotOverridden`.

**Cost:** To override a group of 48a21cb, upgrade the nodes that answer.

**Also:** The changelog said that a restore is refused in mid-upgrade. Only its estimates are, and it now says so.
