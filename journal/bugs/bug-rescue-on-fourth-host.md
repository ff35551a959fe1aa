# A rescue put a step on a fourth host

**Found by:** A tester, which is a model, by reading. Another showed it at 48a21cb.

**How it showed:** In 70 s, 14 steps were started on three reserved hosts and then on a replica.

**Cause:** The rescue did not count toward the three.

**Fix:** A step that may be rescued keeps one of its three hosts for that.

**Test:** `TestARescueIsOneOfAStepsThreeHosts` in internal/dispatch.
