# A restart lifted a named service's broken guardrail

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** The plan went from 2% of requests to over 80%, since it gained on the outcome that ranks it.

**Cause:** A named service's saved state had no withdrawals, so its successor took a ceiling of 0 for a withdrawal for harm. The real one, with its guardrail, was then skipped.

**Fix:** A save says that it lists every withdrawal, and ceilings stand in only in one that does not. Two withdrawals of one plan are merged, so an imported guardrail is not dropped either.

**Test:** `TestOnlyItsGuardrailEndsANamedServicesWithdrawalAfterAFailover` and `TestAnImportedGuardrailJoinsAWithdrawalForHarm` in internal/control/services.
