# One sender's backlog brought back a plan that was proven harmful on later requests

**Found by:** Two reports of a tester, which is a model. It was trying to break [the fix for restores](bug-late-outcomes-lift-withdrawal-after-restore.md).

**How it showed:** A plan helped for 20 s while the sender of those outcomes was stuck. It then did harm and was withdrawn. As the sender caught up, the plan went from 4% of replies to 98%.
That took no fault of a server. It also showed after a restore, and after an import into a ledger with no records.

**Cause:** The history files an outcome by its arrival, so a backlog reads as a change for the better. The test by requests' dates ran only after a restore, and rested on its mark.
But a restored ledger's clock jumps a minute at its first record, and an empty ledger's mark is zero, which means none.

**Fix:** Every gain must also show in the latest requests, going back no further than a clear loss. Requests that were first heard of after newer ones count for no gain and keep no guardrail. Neither rule needs a mark.

**Considered:** Dating the evidence from the withdrawal would need wall time in the ledger's estimates and in the saved withdrawal.

**Test:** `TestABacklogFromAGoodTimeAcquitsNoPlanThatHasSinceDoneHarm`.

**Cost:** Requests whose notices all come late, behind others', help no withdrawn plan to return.

**Limit:** If the ledger has lost the records of the harm, a backlog that arrives before any new request of that plan and segment can still acquit it. `TestABacklogThatComesFirstToAnEmptyLedgerAcquitsNoPlan` is expected to fail.
