# One full disk of three stopped all recording

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** Every relay and HTTP port that tried the full follower stayed on it, and answered 507 for good. Also found as `one-full-disk-stops-all-records`.

**Cause:** `onLeader` took any node's refusal as final, and kept that node as its guess of the leader.

**Fix:** A refusal is final only if that node says that it leads, or if the nodes that refused leave no majority. Otherwise the client moves on. It learns the group's voters as it asks, so it needs only one address. The servers' answers are unchanged, so this works against 48a21cb too.

**Test:** `TestOnlyTheLeaderOrAMajorityRefusesForGood` in internal/value/ledgerclient.
