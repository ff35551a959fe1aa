# A sharded plan that a gate's cap refused ended as `late`

**Cause:** The dispatcher sent such a request to its second choice, and that verdict gave no reason. If the second choice was not served, the client took the first for late.

**Fix:** Every verdict now says whether a cap was the cause, and the first choice's own ending stands. Gates have slices of a cap only under a leader of 0.3. A relay's refusal was already `capped`.

**Test:** `TestAFirstChoiceThatACapRefusedEndsAsCapped` in `internal/client`.
