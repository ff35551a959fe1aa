# A node with a disk from before a growth hung up on its peers for good

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** Cut off for 4 s while catching up, it never dialed anyone again, and was shown as a follower.

**Cause:** It knew the newer roster only while a peer that held it was answering.

**Fix:** The newest roster heard of is kept, and a node also probes whoever calls it.

**Test:** `TestANodeKeepsProbingARosterThatOnlyOthersHold`.

**What went wrong:** start-up at first read the peers' answers twice in one round, and crashed when a roster arrived in between. The race detector's slower run showed it.
