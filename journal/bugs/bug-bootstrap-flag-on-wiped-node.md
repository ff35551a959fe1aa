# `--bootstrap`, left in a wiped member's flags, founded a second group

**Found by:** A tester, which is a model. It was what [bug-bootstrap-founds-second-group](bug-bootstrap-founds-second-group.md) left.

**How it showed:** A grown pilot's first node lost its disk and restarted with its first flags. It led a new group beside the live one, and acknowledged records, for good.

**Cause:** It founded the group before the others could call it, and then took no notice of callers from another cluster.

**Fix:** It listens for 1.25 s first, unless the system has just picked its port. A node that was founded alone, and hears from another cluster with a seat at its address, stops answering until it is restarted.

**Test:** `TestAWipedMemberThatStillHasBootstrapRejoinsItsGroup` and `TestAMemberThatWasBootstrappedAgainGivesWayToItsGroup`.

**Cost:** a pilot's first start takes 1.25 s longer.

**No fix is possible** while its group cannot reach it: it then has the inputs of a first install. What it records until then stays in its folder.
