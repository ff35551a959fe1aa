# Bursts passed the safe start

**Found by** a tester, which is a model.

**How it showed.** At 100 requests/s, with one second of 1,500 in every six, a new plan overloaded a store that has no gate and is 15% full. p99 doubled in 13 of 14 windows, with no cut. At a steady 1,500/s, 1 window of 14 broke. 48a21cb fails alike.

**Cause.** Three. Between bursts the rate fell under 200/s, and `grow` forgot its reference, its trial and its setbacks. A toll admits a share, and was set for the lull's rate. And a reference from a lull excused any slowdown in a burst, as due to more requests.

**Fix.** The leader remembers the most requests a second of the last 70 s (`policy/crest.go`), and saves that. A step with under two thirds of it does not count, just as one with no report does not.
A plan that is still growing keeps one share through burst and lull. A reference that was taken in a lull is dropped.

**Result.** On real processes 2 windows of 14 broke in one run, and 1 in another, as the plan first met the store's limit, and it was then held down. That much is [the safe start's own limit](bug-k11-unsafe-start.md).

**Tests.** `TestBurstsBetweenLullsDoNotPassTheSafeStart` (9 bursts of 9 overload without the fix, and none with it) and `TestAHarmlessPlanGrowsThroughBursts`.

**What failed.** Rates from single steps: relays report in lumps, and a backlog after a cut read as a burst. They now rest on the time that reports cover.
At first one harmless burst held a grown plan to a ninth of requests for 70 s. What runs in a burst now counts as shown if baseline stays as quick as in the lull (`TestOnlyABurstThatSlowedBaselineHoldsAGrownPlanBack`).
A limit on the rate at each client was not built: with one attempt a second each, any bucket that admits one admits a whole fleet's burst.

**Cost.** A harmless plan takes about 15 such bursts to grow whole. If load falls by over a third during growth, growth waits for up to 70 s. A first burst, or one that is over 70 s after the last, passes at the lull's share (`TestAFirstBurstKeepsToTheAllowance`, expected to fail). If baseline slows in it, even by its own load, a grown plan keeps the smaller share for those 70 s.

With the other fixes of that day to the safe start and quiet periods, `ebb lab sim all` keeps every promise. Mean harvest went from 0.597 to 0.594. `moving-tail` lost most (0.533 to 0.508). Over nine other pairs (`--pairs 9 --seed 500`) it went from 0.491 to 0.415, and `long-fall` from 0.376 to 0.346, probably because load falls there while plans are held back. All 33 of `bench/scenarios` keep every promise.

**`overload-ends`** seemed to fall from 0.50 to 0.35. Bisection of its first pair points to this fix (0.55 at 8ed44f7, 0.15 at bf922e7), but the same pair had 0.15 at 88e956b and 0.50 at 1c7e3ed.
Over the seeds 41 to 76 it is 0.36 at 8ed44f7 and 0.32 at c5c036d, with pairs from 0.02 to 0.60 in both. So most of it is the price of [the safe start](bug-k11-unsafe-start.md), against 0.58 for the first pair at 48a21cb:
hosts that are 92% busy have queues that swell by chance, which is taken for a setback, and the 20 s of rest fill most of what is measured.
The work does come back. From 75 s after the overload, 11 seeds of 12 harvest 0.64 or 0.65. In the other (51), a false alarm of the front ends' test cut from the little that the safe start allowed, to a share of 1%, and that took 215 s to be whole.

**A second look at the first burst**, by reading only. Clients can already keep to a rate, as they do for cuts, so the leader could give each its part of the allowance. But it knows only how many clients there are. One busy client among fifty idle ones would get a fiftieth of its work, for good.
A rate that each client doubles by itself would avoid that, but needs new SDKs, and was not built.
