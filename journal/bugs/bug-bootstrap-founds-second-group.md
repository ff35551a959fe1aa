# `bootstrap` founded a group that was not the one asked for

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** A grown pilot's first node, still without a list, lost its disk, and `ebb bootstrap` for all three founded a second group on it. At a first install (bootstrap-makes-group-of-one), one node without the list gave a group of one and "The cluster exists".

**Cause:** The command used its list only to find one node, which went by its own.

**Fix:** The command asks every node that it names. If one has a group, it creates nothing, and fails unless all belong to that group. Otherwise all must answer, and each node's list must name the rest. A probe also names its sender, so an empty node finds the group that has a seat for it, whatever its flags say.

**Test:** `TestBootstrapRefusesNodesThatWouldNotFormOneGroup` and `TestAGrownPilotWhoseConfigurationNamesNobodyElse`.

**Later:** [the flag `--bootstrap`](bug-bootstrap-flag-on-wiped-node.md).
