# One large allocation held a gate's share down for a minute

**Found by:** A tester, which is a model, by reading. It repeats in the scheduler's harness.

**How it showed:** Baseline allocated 2 GB once, while extra work ran. The gate's share was back after 30 s with jobs of 20 ms, and after 72 s with jobs of 100 ms.

**Cause:** The bytes were put down to extra work, and faded only in intervals in which some ran. At a share of 1/256 few do.

**Fix:** They fade in the other intervals too, over 2 s. The share is back after 9 and 12 s.

**Test:** `TestOneLargeAllocationHoldsExtraWorkDownOnlyForSeconds` in internal/host/sched.

**Cost:** The estimate rests on fewer jobs. In the harness, work that allocates 1 GB a core-second gets within 3% of its former share in five cases of six, and 0.17 against 0.15 with jobs of 20 ms beside a noisy 500 MB/s of baseline's.

**Not chosen:** Fading over 1 s, which gained little more, and bounding each interval's bytes, which cannot be done before a collection has shown what a byte costs.
