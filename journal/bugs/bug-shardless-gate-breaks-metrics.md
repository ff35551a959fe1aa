# One gate with no shard made the leader's `/metrics` answer 500

Also found as `shardless-gate-kills-metrics`.

**Found by** two testers, which are models.

**How it showed.** A gate joined a sharded pool with an empty `Shard`. Every scrape of the leader failed, so no alert could fire.

**Cause.** The shard with no name got a row in the status with the labels of the whole pool, and one duplicate series failed the whole scrape.

**Fix.** Such gates count in their pool's row alone, which also cures the doubled row of `ebb status`, and a note points them out. A scrape leaves out a bad series and serves the rest.

**Test.** `TestAGateWithNoShardIsNotTakenForItsWholePool` in `internal/control/policy`.

**Cost.** None. Nothing else was tried.
