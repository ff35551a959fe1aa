# After an upgrade, tallies took the room that records need

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** Free room fell from 29 to 8 MiB within a minute, and every `Record` failed.

**Cause:** Background work stopped only when records did.

**Fix:** Each optional proposal claims room above twice the reserve, on the leader and a majority. When records are refused, the leader logs a step that deletes the indexes, and the hours' tallies unless they are under a byte a row. Earlier versions pass over that step.

**Test:** `TestTalliesStopWellAboveTheReserve` and `TestTalliesGiveWayToRecordsAndComeBackWithRoom`.

**Cost:** while room is that short, reports read more records, and answered notices stay.
