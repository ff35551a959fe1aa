# A later version's looser guardrail acquitted an earlier one

**Found by:** A tester, which is a model, by reading. It was shown in a unit test, and not on real processes.

**How it showed:** A version broke its guardrail, and the next had a looser one. After a rollback the first was served again, until the next verdict.

**Cause:** Withdrawals were held against the guardrails in force, whichever version those were for.

**Fix:** Only a version's own configuration ends its withdrawal, or a proof that it keeps a guardrail as strict as the one that it broke.

**Test:** `TestALaterVersionsLooserGuardrailAcquitsNoEarlierOne`.

**Cost:** None.
