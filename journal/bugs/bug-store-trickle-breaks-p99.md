# A store's least limit still broke p99

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** A plan's read grew to 60 ms. One was let through every 2 s, which doubled p99 for good.

**Cause:** No rest was over 2 s, however long the read.

**Fix:** While reads of over three times the limit keep coming, the rest after each doubles until they take 0.7% of the time. One that breaks a window of 5 s by itself is tried once a minute. Other plans' quick reads do not end that. The rest for other slow reads is now at most 1.5 s, since the stricter limits leave more plans with only that trickle. The case has 1.01 times the p99.

**Tests:** `TestAReadThatBreaksAWindowByItselfIsTriedOnceAMinute` and `TestAStoresRareHiccupsEachCostOnlyAShortRest` in internal/dispatch/window.

**Rejected:** A rest of 500 times the read, at once. One pause of a second would stop plans for minutes.

**Cost:** After a long overload, plans may take as long again to return, up to a minute.

**What remains:** The first such reads still break p99: by 3.9 times in the case's 10 s in which the read grew. Each later try can break one window, and each cell makes its own. `TestALargeReadIsNeverTriedAgain` is expected to fail.
