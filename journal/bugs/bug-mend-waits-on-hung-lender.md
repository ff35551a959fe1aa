# A damaged node waited for ever on a peer whose disk hung

**Found by:** A tester, which is a model.

**How it showed:** One follower's disk hung, and another node had a flipped bit. One time in two the damaged node asked the hung one for a copy, and the group took no record until that disk thawed.

**Cause:** A copy ended only when its lender stopped answering probes. A node with a hung disk answers them.

**Fix:** Peers are asked in the order of their syncs' times. A copy that makes no progress for 10 s is given up, and each later one gets 10 s more, so that a slow disk gets through in the end.

**Test:** `TestACopyFromAHungDiskIsGivenUp`.
