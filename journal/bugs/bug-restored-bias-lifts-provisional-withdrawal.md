# Lopsided outcomes in a backup end a later provisional withdrawal (open)

**Found by:** A model, by reading. A fixer, a model too, confirmed it with a real estimator and policy.

**How it shows:** A backup's estimates lacked half of one arm's outcomes. A plan was later withdrawn for harm, provisionally, since its outcomes were suspect. The restored estimates alone brought it back.

**Cause:** A provisional withdrawal ends on `BIAS_UNEVEN`, which is taken to explain its harm. A restore's mark holds back only gains, so that bias may be from requests before the harm. By the code, a guardrail's `Uneven` does the same, and an import's `acquittingNone` leaves both.

**Tried:** Nothing. Hiding the bias would let a bent estimate be used, so estimates need a new field that says whether it shows in later requests.

**Test:** `TestLopsidedOutcomesInABackupEndNoLaterWithdrawal` is expected to fail.
