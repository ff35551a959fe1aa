# Bytes after an Upgrade waited for the backend's answer

**Found by:** A tester, which is a model. 5f71296 caused it.

**How it showed:** A caller sent its first frame with an `Upgrade` or `CONNECT`, and the backend read that frame before it answered. Both hung.

**Cause:** The front waited for the answer to learn whether the next bytes were a request, even if they could not be one.

**Fix:** It first looks at whether they can begin a method, and passes them at once if not.

**Open:** Early bytes that can begin a method still wait for the answer. They may be a pipelined request, whose `Ebb-` headers must not reach the backend.

**Test:** `bench/cases/upgrade-holds-early-bytes`. It has no Go test yet.
