# The cutoff fed on its own holds

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** Two calls of `Do` shared a `Start`. The cutoff climbed to 72 ms, where p99 had been 55.

**Cause:** The second call's baseline time included the first call's hold.

**Fix:** [A request's calls are linked](bug-holds-add-up-across-calls.md), and holds since a shared start are taken off the time that is measured. The last such call keeps its cutoff, which bounds the whole request. The case has 1.03 times the p99, and a cutoff of 50 ms.

**Tests:** `TestAnEarlierCallsHoldIsNoPartOfBaselinesTime` in internal/client.

**What remains:** The agent knows a start only to about a millisecond, so it misses some links unless the calls also share a user or a trace. Another process's hold is not seen.
