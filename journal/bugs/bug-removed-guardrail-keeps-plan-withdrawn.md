# After a restart, removing a guardrail no longer brought its plan back

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** `explain` said that the plan was measured to do harm, though no outcome that ranks it had been recorded.

**Cause:** A named service's saved state had no withdrawals, so its successor took a ceiling of 0 for a withdrawal for harm. The real one, with its guardrail, was then skipped.

**Fix:** A save says that it lists every withdrawal, and ceilings stand in only in one that does not. Two withdrawals of one plan are merged, so an imported guardrail is not dropped either.

**Test:** `TestOnlyItsGuardrailEndsANamedServicesWithdrawalAfterAFailover` and `TestAnImportedGuardrailJoinsAWithdrawalForHarm` in internal/control/services.

A withdrawal that 0.4 has already mistaken in this way cannot be told from a real one. A new `version` ends it.
