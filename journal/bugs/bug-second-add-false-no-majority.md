# A second `members add` was refused while every node answered

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** 8 of 20 said "no majority".

**Cause:** The last probe of a node that had just been promoted still said `learner`, and the refusal was final.

**Fix:** A voter that answers and is catching up is waited for.

**Test:** `TestAnAddJustAfterAPromotionIsNotRefused`.
