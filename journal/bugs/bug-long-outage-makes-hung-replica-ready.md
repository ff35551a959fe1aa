# A long outage leaves a hung replica ready

**Found by:** A tester, which is a model.

**How it showed:** A replica whose model hung, but whose health check passed, was rightly unready. After 68 s with no Ebb server it was ready, and stayed so once its lease was back.

**Cause:** With no lease there is no warm-up, so after a minute readiness goes by health. Later warm-ups hang and keep their slots, and do not count as failures.

**Fix:** Once a warm-up has failed, a later one that hangs counts as a failure too, and that failure stands for as long as the call hangs.

**A second fix:** A replica with no baseline stays unready after a hung warm-up until one passes, since its readiness guards only a roll-out.

**Left:** During the outage itself a backend that serves baseline is still ready after a minute. With no lease the proxy may send no warm-up, so it cannot tell a model that hangs from one that has loaded since. Staying unready would let Ebb's outage keep healthy replicas from baseline.
To keep the last warm-up call open would show a model that answers late, but a server that dropped the call while it loaded would still look hung.

**Test:** `TestAHungReplicaIsUnreadyAgainAfterALongOutage`. `TestAReplicaWhoseWarmUpHungStaysUnreadyThroughALongOutage` is of the second fix. `TestASharedBackendWhoseWarmUpHungStaysUnreadyThroughALongOutage` shows what is left, and is expected to fail.
`TestALongOutageLeavesNoHungReplicaReady` in `cmd/ebb` shows both fixes on real processes.

## Why the rest has no cure

Take two backends that pass their health checks and have left every warm-up unanswered when the lease ends. One dropped those calls while its model loaded, and has loaded since. The other hangs for good.
Only a call to the model tells them apart. The proxy may make none without a lease, and baseline makes none to a replica that is unready. So it must report the same for both.
Unready would let an outage of Ebb keep baseline from a healthy replica, and from a whole fleet that restarts meanwhile. Ready is what both would report with no proxy.
