# After an upgrade, a group waited for a node that was replaced long before

**Found by:** A tester, which is a model, after the fix in [bug-old-disks-forget-growth](bug-old-disks-forget-growth.md), which caused it.

**How it showed:** A group of 48a21cb had once replaced a node, and some flags still named it. Upgraded and restarted, it stayed in `starting`.

**Cause:** With no leader in sight, a node awaited every configured address that its roster did not list as a past or present member. 48a21cb kept no list of past members.

**Fix:** Unknown addresses are awaited only if the flags name a group that may lose more disks than the roster's. Otherwise no more disks can be old than the roster's own survey allows for.
The rosters that admitted the other nodes count as evidence of past members too.

**Test:** `TestWhichConfiguredNodesAreAwaited`.

**Left:** flags that name five, beside a roster of three or four from 48a21cb, with an address that no remaining node was admitted beside. Those disks and flags are exactly those of a group
that has grown to five, so the node waits, and its note says to take the address out.
`TestAGroupThatAnOlderReleaseShrankStartsWithFlagsThatNameFive` is expected to fail.
