# After a dropped first choice, the reason said that nothing was attempted

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** 22 of 17,830 requests that gates had worked for read `holdout` or `no_capacity`, with no plan.

**Cause:** The second decision replaced the first whole. And the dispatcher said that a stage had no host of any order that came too late.

**Fix:** Unless the second choice had its turn, the request is `late`, under the first's name. An untimely order is dropped, so it is `late` too. A second choice's cutoff is never later than the first's.

**Test:** `TestAFirstChoiceThatWasDroppedIsLateUnlessTheSecondHadItsTurn` in internal/client, and `TestAnUntimelyOrderIsNotSaidToLackHosts` in internal/dispatch.
