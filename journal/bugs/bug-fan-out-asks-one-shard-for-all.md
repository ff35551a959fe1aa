# Parts that shared a connection all asked one shard

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** The shards a, b and c answered "aaa", in every enhanced reply.

**Cause:** A `Stage` connection kept the part in which it was made.

**Fix:** A call takes its shard and its share from its own context. A connection made outside the `FanOut` now works too. One made inside refuses a call whose context is no part's.

**Tests:** `TestPartsThatShareAConnectionEachAskTheirOwnShard` in the root package.

**Cost:** A tester found that a call under the plan's outer context, which worked in 0.4 on a part's own connection, now fails. Ebb cannot tell that from parts that share one connection and that context, which would all ask one shard. So it stays a failure, the error names the context, and UPGRADING.md has the step.
