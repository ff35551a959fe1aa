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
