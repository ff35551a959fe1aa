# A relay kept answered calls until their cutoff

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** `ebb server` grew to 1.1 GiB while it counted under 2 MB.

**Cause:** A frame's memory was lent to its order, which is remembered until its cutoff.

**Fix:** It is lent to its part, until the part's answer has left. A call that is only relayed is held just by its write. The case's relay stays within 109 MiB.

**Tests:** `TestAnAnsweredCallsMemoryIsFreeLongBeforeItsCutoff` in internal/dispatch/desk. `TestReusedMemoryNeverMixesTwoOrders` guards against freeing too soon.
