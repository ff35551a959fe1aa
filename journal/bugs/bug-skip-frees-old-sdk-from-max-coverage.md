# After a burst, an older SDK ran a segment at twice its `max_coverage`

**Found by** a tester, which is a model, checking [a plan's skip](bug-unlike-burst-passes-toll.md), which caused it.

**How it showed.** With a new leader and the SDK of 48a21cb, 20% of a segment attempted a plan for over 100 s after one burst, where 10% may.

**Cause.** The segment's bar was set for the requests that the skip leaves. An older SDK ignores the skip.

**Fix.** While any plan has a skip, `max_coverage` is kept by passing over requests at random, which every SDK does.

**Test.** `TestMaxCoverageBindsAnOldSDKInALull`.

**What it broke.** A new SDK [drew twice](bug-two-skips-starve-capped-segment.md), and [other services lost their bars](bug-others-burst-makes-capped-segment-random.md).

**Left.** The tester's script still had 16% over the 8 s around the burst, perhaps because a toll lowers the bar too. Other prices are also too low for older SDKs then. Gates still keep to caps, shares and limits, and refuse the rest.
