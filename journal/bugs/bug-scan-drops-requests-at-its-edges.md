# `ebb value --scan` dropped requests at the start of its period

- **How it showed:** With `--missing zero --since SECOND`, it counted 326 treated requests where the export and the tallies had 366. A tester, a model, found it.
- **Cause:** The scan left out earlier rows before judging notices, so a block of IDs that the period cut seemed to have lost some.
- **Fix:** It reads five more minutes on each side, as witnesses that count for nothing.
- **In 0.5:** A core that took over five minutes to issue 64 tokens still lost up to 63 requests. The ledger now [gives those their notices](bug-restore-after-prune-loses-requests.md) (`TestAScanCountsTheRequestsOfASlowCore`).
- **Test:** `TestAScanCountsTheRequestsAtItsPeriodsEdges`.
