# A store's limit ignored a quicker service

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** A slow service's plan raised a quick one's p99 by half.

**Cause:** Each service's limit came from its own endpoints.

**Fix:** Clients report their baselines' reads of any store, and every service is held to the most sensitive reader, even one with no plan on that store. The case has 1.01 times the p99.

**Tests:** `TestAStoreIsHeldToAQuickerServiceThatHasNoPlanOnIt` in internal/control/services.

**Cost:** A plan whose reads are too large for the quicker service is hardly served. They share a window, so it holds the quicker one's plans back too.
