# A process that is stalled as it starts keeps a late clock

**Found by:** An author, which is a model, in [a run at full size](../where-the-time-goes.md).

**How it showed:** The lab's checker refused the run: 592 requests had a negative latency. All were of one process of clients, which picked every request up to 7.7 ms before it was sent, for the whole run. So all its latencies were that much too short.

**Cause:** `mono` ties Go's clock to the kernel's by reading one and then the other, once. A stall between the two makes the process's clock late for good. The VM lost much of its time to the hypervisor. That the stall fell there is inferred, from the steady offset.
Leases and cutoffs use one process's clock, so they were not affected. It may also explain [an earlier refused run](bug-lab-request-begins-before-the-start.md).

**Fix:** It takes four pairs of readings, and keeps the least late. The lab also timed each request across such a pair of readings, and now uses one clock for it.

**Test:** `TestAStallBetweenTheTwoReadingsLeavesNoLag`.
