# After an override, a strayed pilot kept its records from the group

**Found by:** A tester, which is a model.

**How it showed:** A grown pilot's first node died, and the others were overridden. Its old image then led alone, and took 100 outcomes. They never reached the group, and its note said to move the folder away.

**Cause:** A stray gave its records only to a group with its own id. An override or a rebuild gives the group a new one.

**Fix:** A node that gives way to another cluster gives it the records too, if that cluster forked from its own or holds one of its random marks. Until then its note says to keep the folder.

**Test:** `TestAStrayedPilotGivesItsDataToAGroupThatHasANewID`, for an override and for a rebuild.

**Left, by reading:** A rebuilt group that holds none of the node's marks gets nothing, as if `--bootstrap` had founded the node. That takes a group that grew under 48a21cb, or has since been shrunk to another node and grown again.
A stray that an operator has given a second seat does not give way to a group with a new id. It hears just what a real group of one hears when it adds the survivors of its own rebuild.
`TestAStrayAlwaysKnowsItsGroupUnderANewID` is expected to fail.
