# Jobs that were run again escaped their cap

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** Busy hosts made 41 to 50 draws in a second, under a cap of 25.

**Cause:** The relay refunded every refused job. But a gate also refuses jobs that have begun.

**Fix:** Refunds are gone: a job that was sent counts. The case's fullest second now has 25.

**Tests:** `TestAJobThatItsGateRefusesStillCountsAgainstTheCap` in internal/dispatch. An older test there had asserted the refund.

**Rejected:** A flag from the gate for jobs that never began. It would need a new field, and saves draws only where hosts are full.

**Cost:** A job that was refused before it began uses up a draw too.
