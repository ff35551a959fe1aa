# A segment spelt in two ways was measured as two

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** `US` and `us` had a row each, and a failover brought a withdrawn plan back. Found twice: also as respelt-name-starts-afresh.

**Cause:** Estimates, reports and withdrawals compared names as bytes.

**Fix:** All three go by the name's key. Records keep their spelling. A saved estimator is folded as it loads, where the spelling used last stands. Estimates name a cell as it was last spelt, which a controller of 48a21cb needs.

**Test:** `TestSpellingsOfANameAreMeasuredTogether` in internal/value/uplift, and `TestOnlyEvidenceOfAGainEndsAWithdrawal` in internal/control/policy.
