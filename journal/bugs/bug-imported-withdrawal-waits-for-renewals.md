# An imported withdrawal waited for each client's renewal

**Found by:** A tester, which is a model, as a lead: a withdrawn plan served 7 to 19% for 2 s after an import or a client's start.

**How it showed:** On real processes at 600 requests/s, a target that was serving the plan gave it 14% of requests in the second after `ebb import` returned, and 1.4% from then on.

**Cause:** The new terms were not pushed, as those of an operator's stop or limit are.

**Fix:** An import with withdrawals is priced and pushed at once. That second then had 1.6 to 3.4%, in three runs.

**Not reproduced:** The part about a client's start. A second client, a first one after 15 idle seconds, and the first client of a new cluster after an import each gave the plan at most 2% in every second, in two runs.
A withdrawn plan is still explored on up to 5% of requests, so a count over a few dozen can read as more.

**Test:** `TestAnImportedWithdrawalIsPushedAtOnce`.
