# Every Java plan saw the first request's inheritable thread-locals

**Found by:** A tester, which is a model.

**How it showed:** 202 of 202 enhanced replies were computed for the first user.

**Cause:** The client's threads inherited them from whichever thread started them.

**Fix:** They inherit none.

**Tests:** `testTheClientsThreadsInheritNoThreadLocals`.
