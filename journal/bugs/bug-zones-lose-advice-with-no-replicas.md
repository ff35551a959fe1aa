# With no replica, the zones' advice went to a zone with no name

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** An autoscaler for each zone never started a replica again.

**Cause:** As in [the zone's limit](bug-zone-limit-ignored-with-unzoned-gates.md).

**Fix:** Relays report and price a client under the zone that it states, with a `HostName` that says whose cells it is in. The census divides those cells' gates among such zones.

**Test:** `TestAClientIsCountedInTheZoneThatItStatesIfTheLeaderCanTakeThat` in internal/control/fanout.

**Cost:** Where clients state zones and replicas do not, each zone's advice is rounded up apart.
