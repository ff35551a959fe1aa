# A zone's stop was confirmed while its handler ran on a borrowed replica

**Found by:** A tester, which is a model.

**How it showed:** The handler ran 3.9 s past the confirmation.

**Cause:** Jobs did not name their request's zone, so the leader asked only the zone's own gates.

**Fix:** Orders and jobs carry the zone, through forwarded calls too. Every gate is told the stopped zones, refuses their jobs, and names those whose handlers have yet to return. Whole, plan and zone stops use one pass over the roll.
Work that names no zone, as from 0.4, holds up a zone's stop only once it is overdue. Counting all of it would never let a busy gate confirm.

**Tests:** `TestAZonesStopHearsFromTheGatesThatServeItsClientsElsewhere`, and `TestAZonesStopAwaitsItsHandlerOnASecondTierOutsideTheZone` on real servers.

**Cost:** The zone's name in each order and job. Gates of 0.4 in other zones count as `unheard`.
