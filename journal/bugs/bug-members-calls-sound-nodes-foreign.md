# `ebb members` took the one foreign folder for the cluster

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** With no leader, it advised emptying both sound nodes.

**Cause:** It compared roster versions across clusters, and otherwise took the first answer.

**Fix:** It goes by the cluster that has seats for most of the nodes that answer, then by a leader, then by numbers. Without a leader it does not advise emptying anything.

**Test:** `TestMembersGoesByTheClusterThatSeatsTheNodes`.
