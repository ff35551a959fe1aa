# A call that the proxy held outlived the backend's keep-alive

- **Found by:** a tester, which is a model.
- **How it showed:** With extra calls of 3 s and connections that had rested for 4 of uvicorn's 5 s, 5 to 8 of 128 baseline calls failed.
- **Cause:** The whole request was kept back, so the backend saw an idle connection.
- **Fix:** The request's first line goes ahead.
- **Tests:** `TestTheConnectionOfAHeldCallDoesNotLookIdle` in `internal/host/proxy`.
- **Left:** The first run after the fix, on crowded cores, still lost 3 of 128 calls, and later ones none. In that case callers wait for each other, so a held call lengthens the others' rests. Those were seen to spread from 4 to 6 s, and one of just 5 s crosses the backend's close as it would directly. That is the likely cause, and is not proved.
  HTTP/2 has no part of a request that could go ahead. A server whose limit on reading a head is shorter than an extra call can still fail a held one.
