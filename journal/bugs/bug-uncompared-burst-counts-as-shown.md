# A harmed burst at a nearly idle endpoint counted as harmless

**Found by** a model, which read the code.

**How it showed.** A plan serves a steady endpoint and a nearly idle one. On real processes, every burst at the second overloaded a store: p99 was 480 to 646 ms. With the fix it is 123 to 144 ms after the first.

**Cause.** An endpoint with under 25 requests in the calm before was left out of the comparison, so no slowdown was seen. With a few more, the burst's first step was half of that calm.

**Fix.** A burst shows nothing if over 30% of it has nothing to be compared with. Outside a trial, the calm leaves out the latest steps, as it did in thin traffic.

**Test.** `TestAHarmedBurstAtANearlyIdleEndpointIsNotShown`: at most 1 of 5 later bursts overloads the store, against all 5.

**Cost.** After such a burst a harmless plan also grows again from half of what it had shown.
