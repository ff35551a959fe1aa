# After a failover, a plan's limit waited for up to 10 s

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** The plan used 40% of its pool under a limit of 2%.

**Cause:** A successor repeated its predecessor's terms, whatever the limits on plans and zones.

**Fix:** Each stop or limit that concerns a service is part of its configuration's digest.

**Test:** `TestALimitOnAPlanBindsAtOnceAfterAFailover` in internal/control/services.

**Cost:** That service gets no extra work until the new leader has sampled 100 requests, as after a plain `ebb limit`.
