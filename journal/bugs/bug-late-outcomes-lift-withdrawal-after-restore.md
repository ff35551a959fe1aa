# Late outcomes of requests from before a restore could lift a withdrawal

**Found by:** A tester, which is a model, by reading. A test of the estimator confirmed it.

**How it showed:** A plan had helped, and now lost 0.11 a reply. A second after 20 s of old outcomes arrived, its estimate was a proven gain, which ends a withdrawal.
If their notices had been lost with the ledger, they also showed a broken guardrail to be kept.

**Cause:** [After a restore, an import or a rebuild](bug-ledger-restore-lifts-withdrawal.md), only later records count. But "later" meant their arrival, and senders deliver their backlog just then.

**Fix:** Gains and guardrails share one test of whether a cohort's requests are later: it was first heard of after the mark, and its tokens are no older than the mark, beside the cell's newest. Those cohorts must show the gain too.

**Considered:** Filing old outcomes in an earlier stretch of the history would make the state depend on when the mark is applied, which differs in a replay of the journal. The fix only reads, so no format changes.

**Test:** `TestLateRecordsOfRequestsFromBeforeARestoreAcquitNoPlan`. A first version with a loss of 0.2 did not show the guardrail's part, since the later requests contradicted the old ones.

**Cost:** None was seen. With 8 explored replies a second after a restore, 60 runs with gains of 0.1 and 0.5 returned in the same second as before. A client whose clock is ahead by some time keeps the others' requests from counting for that long after the mark.

**Since:** A tester found [two holes in this fix](bug-backlog-lifts-withdrawal.md), and the same bug with no restore.
