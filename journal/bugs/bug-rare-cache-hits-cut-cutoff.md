# Rare cache hits passed for a fall of baseline

**Who found it.** A tester, which is a model, checking [the floor](bug-k7-sudden-fall.md), which caused it.

**How it showed.** With 2.5% of baselines from a cache, enhanced replies fell from 82% to 58%, for good. Baseline was safe.

**Cause.** Any quick kind of answer that is rarer than 3% is always under the floor. Each took the whole cut, and the next 23 requests paid for it.

**Fix.** A baseline under 0.4 of the floor cuts other requests' cutoffs only if the one before was as quick. And each later baseline gives back a tenth of the cutoff, where it gave 3%, so any other outlier reaches seven requests at most.

**Test.** `TestARareCacheHitCostsOtherRequestsLittle`. The tester's script has 81%.

**Cost.** The four falls of the floor's race have 0.81%, 0.76%, 0.75% and 0.62% over the limit, much as before. A hit's own plan is still mostly lost.

**Wrong guess.** That so few hits could cost only as few requests.
