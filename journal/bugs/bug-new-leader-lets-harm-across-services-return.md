# After a failover, a plan that harmed another service grew free

**Found by:** A tester, which is a model, at 7d585cdb.

**How it showed:** In the 100 s after its rest, up to 1,015 requests failed, against 33 with no failover.

**Cause:** The cut was restored only as its own service's, which cannot see the victim.

**Fix:** A save also has each such cut with its victim, and the governor across services takes it up again.

**Test:** `TestARelapseAfterAFailoverDoublesTheRest` in internal/control/services.

**Not shown:** A move and an import still pass such a cut on without its victim.
