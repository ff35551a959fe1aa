# A wrong cut for failures lasted up to 225 s

**Found by:** A model's review of [the changed tests](../tests-changed-for-0.4.md). The case had been dropped from its test.

**How it showed:** Failures that had only happened to follow a plan kept it back for 88 to 225 s after they had passed. The test asks for 45.

**Cause:** After any cut for failures, plans grew back one at a time, and turned back at each hint of a slowdown, which on busy hosts is mostly chance.

**Fix:** A first cut for failures is undone as quickly as one for mild slowness. A second is as slow as before.

**Test:** `TestAWrongCutOfABusyCellIsOverIn45Seconds` is back as it was first written.

**Cost:** None was seen. In that test's cell, real harm past 0.3, 0.5 or 0.8 of one plan or of both failed requests for 2.8 to 4.3 s of five minutes before, and for 2.9 to 3.1 s now (means of 20 seeds).
