# A timeout for each call hid the fan-out's own

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** Of 1,000 plans that timed out while collecting answers, 114 were served without one.

**Cause:** The check asked the last call's context for its error. A helper had cancelled that, for good.

**Fix:** The deadline itself counts if two calls had it on different contexts, since it is then a parent's. It also counts if an answer came in the later half of its time, which covers a group's context and a shorter timeout for each call.

**Tests:** `TestAFanOutsTimeoutCountsThoughItsCallsContextsAreCancelled` in internal/base/extra.

**Rejected:** Always going by the deadline. A plan that gives each call a timeout, and then computes for longer than that, would never be served.

**Cost:** A plan that has all such answers, and computes past their timeout before its next stage, now fails. That work belongs in `Local`.

**What remains:** Ebb never sees the collecting context. If answers come early on a cancelled context of their own, and reading them takes over half of the timeout, a partial result passes.
