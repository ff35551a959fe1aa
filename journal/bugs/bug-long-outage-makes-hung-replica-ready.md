# A long outage leaves a hung replica ready

**Open.** Two fixes covered outages of under a minute, and there was no time for a third.

**Found by:** A tester, which is a model.

**How it showed:** A replica whose model hung, but whose health check passed, was rightly unready. After 68 s with no Ebb server it was ready, and stayed so once its lease was back.

**Cause:** With no lease there is no warm-up, so after a minute readiness goes by health. Later warm-ups hang and keep their slots, and do not count as failures.

**Test:** `TestAHungReplicaIsUnreadyAgainAfterALongOutage` is expected to fail.
