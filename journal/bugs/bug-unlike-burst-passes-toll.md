# Bursts that bid more than their lull passed the safe start

**Found by** a tester, which is a model, as `unlike-burst-passes-toll` and `silent-lull-frees-every-burst`.

**How it showed.** Bursts of size 0.8 over lulls of size 1 overloaded a store every time: p99 was 2 to 5 times its usual, or a quarter of each burst failed. So did the bursts of an endpoint that was silent between them, beside a steady service.

**Cause.** Only a toll kept a plan to its share, and it was set for the lull's requests. A whole burst cleared it if its requests were a little smaller, or if their chance of finishing had risen meanwhile.

**Fix.** In a lull, the terms also give a growing or bounded plan a `skip`: a share of requests, drawn at random, that cannot win it at any price. The leader's prices allow for that. Older SDKs ignore it, as they do the toll.

**Result.** In two runs of each script, p99 after the first burst was 122 to 152 ms, against 128 with no extra work. Beside a store that refuses, 335 requests failed in one of 18 later bursts, and 2 in another.

**Test.** `TestBurstsThatOutbidTheLullDoNotPassTheSafeStart`.

**What failed.** Admitting a third more than the toll's share, so that the toll could still choose by value. Bursts then overloaded the store sooner, and `TestAPlanThatIsHeldBackInItsBurstsHoldsNoSteadyPlanToThem` failed. That test passes only if the steady plan has grown before the first overload.

**Cost.** In a lull, such a plan's attempts no longer go to the highest value first.
With the other fixes of bdb0936 to 1390e66, mean simulated harvest over the 48 scenarios went from 0.543 to 0.534, and all keep every promise. `held-wide-sizes` fell most, from 0.47 to 0.20, but has 0.640 both before and after with `--pairs 9 --seed 500`.
