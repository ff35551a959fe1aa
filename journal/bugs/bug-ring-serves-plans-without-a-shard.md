# Plans were served without the rows of a shard that their Ring lacked

**Found by:** A tester, which is a model.

**How it showed:** After the plans' Ring had dropped a dead replica, or only baseline's had been given a new shard with `SetAddrs`, every enhanced reply had 13 of 24 rows.

**Cause:** A Ring hashes a missing shard's keys to the others, which answer that they have none. The two Rings' shards were compared only once, by their options.

**Fix:** Before and after each of a plan's reads, both Rings must have as many live shards, and name the same one for each argument. Otherwise the plan fails, and a detached read goes to baseline's Ring. go-redis has no public way to name a key's shard, so an unexported field is read. If a later version lacks it, plans on Rings fail with that error.

**Test:** `TestPlansFailWhileTheirRingLooksElsewhereThanBaselines`.

**Cost:** Four hashes for each argument of a plan's command on a Ring. It was not timed.
