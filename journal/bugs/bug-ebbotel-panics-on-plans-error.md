# A plan's nil pointer for an error panicked in the request

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** All 30 requests that ran the plan panicked out of `ebbotel.Do`.

**Cause:** `Do` handed on the plan's error, whose methods are the plan's code.

**Fix:** `Do` tries those methods, and replaces an error that panics with one that names its type. So a caller's own `res.Err.Error()` is safe too. `ebbotel` also guards baseline's error, which it returns unchanged.

**Tests:** `TestANilPointerForAnErrorDoesNotPanic` in ebbotel.
