# Parts that shared a connection all asked one shard

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** The shards a, b and c answered "aaa", in every enhanced reply.

**Cause:** A `Stage` connection kept the part in which it was made.

**Fix:** A call takes its shard and its share from its own context. A connection made outside the `FanOut` now works too. One made inside refuses a call whose context is no part's.

**Tests:** `TestPartsThatShareAConnectionEachAskTheirOwnShard` in the root package.
