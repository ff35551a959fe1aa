# Refused reads opened baseline's circuit breaker

**Found by:** A tester, which is a model.

**How it showed:** 302 of 5,506 requests failed, though Redis failed no command.

**Cause:** [The fix for skipped hooks](bug-plan-skips-redis-hooks.md) waited for the turn after baseline's hooks, so they saw Ebb's refusals. Hooks from before `Store` always had.

**Fix:** The turn comes first, so later hooks see only commands that may be sent. Earlier hooks get `context.Canceled`, as from any caller that has left. So does a command that the plan's cutoff ends. `Result.Err` keeps the cause.

**What remains:** A breaker that is added before `Store` and counts cancellations still counts them.

**Tests:** `TestARefusedReadOpensNoBreakerOfBaselines`.
