# A connection for each extra call used up the local ports

**Found by:** A tester, which is a model, while trying to break the fix that caused it.

**How it showed:** With a backend off loopback and 700 extra calls a second, 14,000 sockets were in TIME_WAIT, and baseline's median went from 2.6 to 10.8 ms.

**Cause:** The fix for `idle-connections-hold-workers` has the proxy close each connection first.

**Fix:** It sends its end of the stream and then resets. The backend reads a clean end, and no port is kept.

**Test:** `TestAReleasedConnectionEndsCleanlyAndKeepsNoPort` in internal/host/conduit.
