# A slow endpoint lent its peak to another's holds

**Found by:** A tester, which is a model, in a fix for 0.5.

**How it showed:** A limit of 24 was on one route. Beside a second, slower route, 4% of the first's requests were refused again.

**Cause:** [The rule for holds](bug-held-replies-get-requests-shed.md) had one peak for the process.

**Fix:** Each endpoint has its own as well, and a hold needs room under both.

**Tests:** `TestHoldsNeitherShedNorQueueRequests` in internal/client/room.

**What remains:** A limit on some of an endpoint's callers.
