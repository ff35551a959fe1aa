# A controller made anew confirmed a stop at once

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** "Confirmed at every gate" came after 135 ms, and the gate began 1,195 more calls on its old lease.

**Cause:** A group's first leader assumed that no lease existed.

**Fix:** That special case is deleted: every leader waits 4.5 s before it confirms a stop or raises a slice.

**Test:** `TestOnlyAGateThatSaysSoCountsAsStopped` in internal/control/lease.

**Changed tests:** the model fleet in internal/control/leader relied on that assumption to start. Its first leader is now elected 4.5 s before the fleet starts, and the book's random test sets up its first leader by hand. No limit, seed or later timing changed.

**Cost:** plans that draw on a cap start about 5 s later in a new cluster.
