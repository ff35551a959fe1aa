# A further tier with no room rested the healthy gates before it

**Found by** a tester, which is a model, reading the code. A test with real gates repeated it.

**How it showed.** Handlers forwarded to a shard that had no host. Their own gates soon rested, for the requests of other shards too.

**Cause.** The forwarded call failed the job, and the client complained of the gate as for any error.

**Fix.** A reply says when its job failed because a dispatcher refused or dropped its call, through any number of tiers. The client then makes no complaint.
A gate whose own client is off, or lacks a lease or a dispatcher, is still complained of, since other gates may do better.

**Tests.** `TestExtraWorkThroughADispatcher` in the root package, and `TestAJobIsBlamelessOnlyIfAFurtherTierHadNoRoom` in `gate`.

**Cost.** One field in a reply, which older clients ignore. Reporting the job as refused was rejected, since it would run again on two more hosts.
