# A returning member set off elections

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** Each of five returns brought 6 to 14 elections, and 7 to 13 s with no acknowledgement.

**Cause:** Raft's loop read 16 MiB of old entries in one step, and opened the file for each frame. No heartbeat left meanwhile.

**Fix:** Neighboring frames are read together. Once reading has taken half of a tick, Raft gets no more entries that are already applied, and asks again at the peer's next answer. Five returns then had no election, and pauses of 0.1 s.

**Test:** `TestTheLoopReadsOldEntriesForOnlyAPartOfEachTick` and `TestAReturningNodeCatchesUpFromALogThatIsSlowToRead`.

**Left:** one read that outlasts an election timeout still costs the lead.
