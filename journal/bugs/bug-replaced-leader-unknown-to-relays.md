# Relays never found a leader that had joined later

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** After `ebb members replace`, all extra work ended for good once the new node led.

**Cause:** A relay kept a stream to each address in its flags, and no other.

**Fix:** Each controller names the group's voters with its sign of life. A relay attaches to all that it hears of, and drops learned ones that the leader no longer names. The ledger's clients ask for its voters every 5 s while in use, and `Locate` adds the voters to its flags.

**Test:** `TestRelaysFollowAControllerThatTheyWereNotGiven` in internal/ops/server.
