# A zone's limit did nothing if no gate stated a zone

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** Under `ebb limit 0% --zone b`, the gate ran as many calls for b as for a.

**Cause:** Clients were counted and priced in the zone of their cell, which had no name.

**Fix:** Relays report and price a client under the zone that it states, with a `HostName` that says whose cells it is in. The census divides those cells' gates among such zones. That covers zones past the sixteenth too. A relay also stops the terms of a zone that is limited to 0%, or is limited and has no prices of its own. With 32 zones or more, the command refuses any other limit.

**Test:** `TestAZonesLimitHoldsOnGatesThatStateNoZone` in internal/control/services; `TestAClientIsCountedInTheZoneThatItStatesIfTheLeaderCanTakeThat` and `TestALimitThatNoPricesKeepStopsItsZone` in internal/control/fanout.

**Not chosen:** Opening cells for every zone. Several dispatchers would then share each gate, and clients would have none for the 5 s before a loan.

**Cost:** What a limited zone leaves of its part goes unused. A leader of 0.4 would misread the reports, so relays send them only if the delegation asks.
