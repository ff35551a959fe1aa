# One second could see twice a cap (Z5)

**Found by:** A model that listed the promises. One page said that draws stay under a cap, and another allowed twice that for a second.

**Cause:** A full token bucket, and then its refill.

**Fix:** What a gate has drawn in the last second stays within the least slice that it held in that second. Take any second, and each gate's last draw in it: that was checked against
a slice no larger than the gate held at the second's start. The slices in force at one instant never pass the cap, so neither does the second.

**Test:** `TestNoSecondSeesMoreThanTheCap` in internal/control/lease.

**Cost:** A new or raised slice counts only after a second, and a burst is no longer met from a lull before it.

| Simulated | Token bucket | Last second |
|---|---|---|
| `tight-cap`, 3 pairs: harvest; deep replies | 0.791; 13,006 | 0.762; 10,540 |
| 45 hosts, `deep_cap: 0.001`, one pair: deep replies | 124 | 50 |
| 45 hosts, `deep_cap: 0.0005` | 40 | 20 |
| 100 hosts, `deep_cap: 0.0005` | 44 | 34 |

**Tests that were replaced,** since they asked for the draws that break the promise: `TestBuckets` wanted half a slice after half a second, and a full one right after a cut. `TestTheSliceBoundsDraws` counted from the first grant, and now counts from a second later, within the same limits.
The token bucket is kept in bench/buckets. `TestOnlyAWrappedLimiterKeepsTheCap` there asks for 0.999 of a cap in the first 100 s. The shipped limiter gives 0.990, and is marked as expected to fail, with a floor.
It cannot do better: a slice's last holder may have spent it just before.

**Not built:** keeping the bucket's ramp, and having the leader count a freed slice for 2 s more. It needs the same window at the gate, and slows every move of a slice.
