# An interceptor could hide a failed call

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** Under an interceptor that returns nil for errors, a call that failed on the client's side left `Out` empty, and the reply was enhanced: 120 of 120.

**Cause:** Only errors of the exchange were kept from the interceptors. Success was the default.

**Fix:** `Caller.InvokeOnce` succeeds only if the call was made exactly once, and its reply was decoded.

**Test:** `TestExtraWorkThroughADispatcher`, "an interceptor cannot pass off a call that was not answered".

**Elsewhere:** The same rule covers an answer that cannot be decoded, a hidden retry, a call left to a goroutine, and an interceptor that never makes the call. A model found the last by reading.

**Cost:** An interceptor that answers from a cache fails the plan. Nothing tells it from an open breaker that leaves `Out` empty or fills in a default.
