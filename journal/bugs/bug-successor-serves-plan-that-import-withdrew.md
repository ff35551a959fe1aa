# A new leader served a plan that an import had just withdrawn

**Found by:** A tester, which is a model, at 2802e179. 0.4 has it too.

**How it showed:** The controllers' leader was killed just after an import. For 2 to 3 s, the withdrawn plan served 63 to 75% of requests.

**Cause:** An import saves its withdrawals beside older terms, and a successor repeats those until it has a sample of its own.

**Fix:** It applies its withdrawals to the terms that it repeats.

**Test:** `TestASuccessorServesNoPlanThatAnImportHasJustWithdrawn`.

**Cost:** If those terms lack the segment, all segments with no terms of their own lose the plan for these seconds.
