# A follower with slower flushes fell ever further behind

**Found by:** CI, in `TestACopyThatOutlastsTheLogFiveTimesEndsThroughAKillOfEachEnd` under the race detector on a loaded machine.

**How it showed:** The restarted lender had all 43,471 entries in its log, and a minute after the last write had applied only 35,878. It was not stuck: it applied about 36 entries, waited 250 ms for a flush, and went on.
A lender that is so far behind is passed over, so the copy had also begun afresh from the leader.

**Cause:** The node decided on a flush after each of Raft's messages, and first waited for the flush before. A backlog was thus applied with as many flushes as the leader had made, one after another. Nothing slows the leader for a follower's database, so the backlog grew for as long as writes went on.
A flush is due after half of the retained log: 4 KiB in the test, and 64 MiB on a large disk. So small disks are the most exposed.

**Fix:** The node applies all that has queued, and then decides on one flush. Raft queues at most 16 MiB, as much as one message could hold before, so the bound on memory is the same.

**Test:** `TestAFollowerThatFellBehindDuringOneFlushCatchesUpInAFew` counts 30 flushes without the fix, and allows 6. The test that CI failed is unchanged.
With 250 ms added to each of the restarted lender's flushes, that test failed as in CI, at 42,310 entries. With the fix it passed in 14 s, at 29,525.

**Wrong guesses** at why that one node's flushes were slow in CI, which is not known, though [the hypervisor may have starved it](bug-ci-starves-its-own-tests.md):

- Crowded cores alone. Eight copies of the test on six cores all passed.
- One stall of its flushes or compactions, of 1 to 10 s. Level 0 grew to 473 tables and a flush to 75 ms, and the node recovered.
- The checking comparer that pebble gives one database in 20 under the race detector. A copy of it changed nothing.
