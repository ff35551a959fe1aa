# A long outage leaves a hung replica ready

**Found by:** A tester, which is a model.

**How it showed:** A replica whose model hung, but whose health check passed, was rightly unready. After 68 s with no Ebb server it was ready, and stayed so once its lease was back.

**Cause:** With no lease there is no warm-up, so after a minute readiness goes by health. Later warm-ups hang and keep their slots, and do not count as failures.

**Fix:** Once a warm-up has failed, a later one that hangs counts as a failure too, and that failure stands for as long as the call hangs.

**Limit:** During the outage itself the replica is still ready after a minute. With no lease the proxy may send no warm-up, so it cannot tell a model that hangs from one that has loaded since. Staying unready would let Ebb's outage keep healthy replicas from baseline.

**Test:** `TestAHungReplicaIsUnreadyAgainAfterALongOutage`. `TestAReplicaWhoseWarmUpHungStaysUnreadyThroughALongOutage` shows the limit, and is expected to fail.
