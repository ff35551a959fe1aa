# A read with a timeout of its own gave up before its turn could come

**Found by:** A model, reading [the fix for detached reads](bug-shared-read-waits-for-turn-and-fails-baseline.md).

**How it showed:** Only in a test. With a relay further away than half a slow read, every plan whose read had its own timeout would end as `store_busy`.

**Cause:** Such a read may be detached, with baseline waiting for it, so it waited less than the round trip that a turn takes.

**Fix:** Ending the plan shows whether the read's context ends with it. After that has been seen, the plan's timed reads also wait three round trips, within half their timeout. One read that proves detached ends that for good.

**Rejected:** Waiting for the round trip in every case, which would add it to a baseline that shares the read.

**Test:** `TestAReadWithItsOwnTimeoutWaitsForADistantRelayUnlessItsPlanDetachesReads`.

**Cost:** One plan in each process. A plan with both kinds of read can keep baseline waiting for that round trip, and one with a detached read still needs a near relay.
