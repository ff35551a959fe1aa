# After requests stopped, `ebb explain` still gave their coverage

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** It said 54% after 15 s, and blamed the holdout after 60 s.

**Cause:** Coverage is a ratio of counts that fade alike, and the market keeps absent clients in mind.

**Fix:** After 10 s with no request, all recent shares are 0 and the cause is `traffic`.

**Test:** `TestLostTrafficIsExplained` in internal/control/policy.
