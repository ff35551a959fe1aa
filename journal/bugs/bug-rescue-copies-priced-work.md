# A rescue copied work that draws on a priced cap

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** 130 of 664 such steps were in progress on a reserved host and a replica at once.

**Cause:** Only the copies within a pool looked at the price.

**Fix:** A priced step is rescued only if no host has it.

**Test:** `TestWorkOnAPricedCapIsRescuedOnlyIfNoHostHasIt` in internal/dispatch.

**Cost:** In the tester's load, with hosts 60% busy, one run each: 539 enhanced and 126 late before, 517 and 182 after.
