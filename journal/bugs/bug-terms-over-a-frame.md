# Terms over 1 MiB stopped all extra work in silence (K39)

**Found by:** A code review by a model.

**How it showed:** With thousands of long shard names in two pools, no grant could be sent, so clients had neither leases nor a word of why.

**Cause:** Each pool's shards were bounded, and their sum was not.

**Fix:** The leader leaves out the shards that do not fit, from the largest pools, and `ebb status` says how many. Only those get no extra work. A view is cut to 64 KiB, so that all else in the terms fits by the configuration's own limits.

**Rejected:** refusing the configuration. Shards are named by gates and not by the file, so only a ban on a second sharded pool would have done it.

**Test:** `TestTermsAlwaysFitAGrant` in internal/control/leader.

**Cost:** A client learns of a cell of thousands of shards in four times as many grants.
