# A withdrawal was worked out afresh at each tick

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** While outcomes waited for their batch, a harmful plan went from 1% to 85% of requests. A reviewer, also a model, read that a ledger made anew would do the same.

**Cause:** Any estimate that was withheld, wide or absent lifted a withdrawal. And the count of missing outcomes shrank with the baseline curve, so that a few seconds without outcomes looked like clicks alone.

**Fix:** Withdrawals are a saved set. One ends only when the interval is above zero, and the records alone agree. Requests since the last outcome do not count as missing, and the counts fade by time.

**Test:** `TestOnlyEvidenceOfAGainEndsAWithdrawal` in internal/control/policy, and `TestTheWaitForABatchOfOutcomesChangesNoEstimate` and `TestHintsAloneProveNoGain` in internal/value/uplift.

**Cost:** a plan that recovers only to no effect stays withdrawn, and one with a small gain needs exploration to show it. In a closed loop at 400 requests/s over 12 seeds, plans that gained 0.03 or 0.1 of the noise, or recovered from -1 to 0.2, were served as much as before. [Harvest](bug-one-outlier-brings-harmful-plan-back.md).
