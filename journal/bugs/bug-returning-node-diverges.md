# A node that returned after an override kept another history

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** It answered reads without later records, and acknowledged writes that it never stored. On the controllers (override-loses-later-stop) it won an election and undid a stop.

**Cause:** An override may give up committed entries, yet kept the cluster's id and reused its terms. Raft took the two histories for one.

**Fix:** An override forks: the node takes a new cluster id and says where the old history ends. A node whose log ends no later adopts the id by itself, so the group keeps its copies and a harmless override needs nothing emptied. Any other is `foreign`. Two overrides made at once settle on one id. An override beside a live leader gives up nothing and does not fork.

For losses that nobody could notice, a node that starts beside an emptied seat with no leader skips 1,000 terms, and a leader admits no disk whose last committed entry its own log contradicts. That cannot be checked once the leader's log is cut past it; the snapshot then replaces that node's data.

**Test:** `TestANodeThatHoldsWhatAnOverrideGaveUpStaysOut`, `TestANodeThatLostNothingToAnOverrideFollowsIt`, `TestADiskOfALostHistoryIsNotAdmitted` and `TestFollows`.

**What went wrong:** skipping terms first left a group without a leader. A voter dropped requests below its floor's term in silence, so the one node that could lead never learned the term. It refuses them aloud.

**Not built:** keeping the id and comparing logs. Rosters, floors and copied databases would each have needed their own filter, which the id gives for nothing.

**Cost:** a node at 48a21cb does not follow a fork until it is upgraded.
