# A follower's past hiccup kept a hung leader from handing over

**Found by:** A tester, which is a model. It came with 2bfcff0, and 48a21cb passes.

**How it showed:** One follower's disk hung for 20 s and recovered. Then the leader's hung, and no record was taken for 54 s beside a quick follower.

**Cause:** The leader chose its heir by the log alone, so always the last seat, and then weighed only that node's remembered stall.

**Fix:** It weighs every follower, and chooses among those that are worth it. The pause is 2 s again.

**Test:** `TestAHungLeaderHandsOverPastAFollowerThatWasSlow`.
