# The agent took only 2,000 outcomes a second from a process

**Found by:** A tester, which is a model.

**How it showed:** A Java process recorded 5,000 outcomes a second for 45 s with no fault, fell 100,000 behind, and dropped about 37,000. 0.4 did the same.

**Cause:** The agent makes one call of `Record` for each outcome of a batch. Calls leave in sixteens, and the last 8 of 1,000 were held for company until the next renewal, half a second later. None could come, since a client has one batch in flight.

**Fix:** A call that is part of a sender's batch is held for 2 ms at most. Go's own calls are held as before: their callers wait, and nothing is dropped.

**Rejected:** No hold at all, which takes a write for each outcome.

**Cost:** A small batch takes a write of its own to the relay, and no longer shares a renewal's.

**Test:** `TestASendersBatchWaitsForNoRenewal`.
