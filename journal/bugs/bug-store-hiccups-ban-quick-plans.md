# A store's own hiccups ended all extra work on it

**Found by:** A tester, which is a model, in a fix for 0.5.

**How it showed:** Someone else ran a command of 60 ms every 4 s. A plan of one quick `GET` was soon never served.

**Cause:** [The rest after a very slow read](bug-store-trickle-breaks-p99.md) doubled however many quick turns came between.

**Fix:** It starts afresh after 100 quick turns.

**Tests:** `TestFrequentHiccupsAmongManyQuickReadsBanNoPlan` in internal/dispatch/window.

**What remains:** A plan with under one very large read in 100 looks the same, and is limited only by the window, as in 0.4.
