# A hook with its own context put plans on baseline's connections

**Found by:** A tester, which is a model.

**How it showed:** With a later go-redis hook that replaces the context, every served plan had read on them.

**Cause:** [The fix for skipped hooks](bug-plan-skips-redis-hooks.md) knew a plan's command, after those hooks, only by its context.

**Fix:** It is also known by the command itself. The same tester read that holding a command back wrote to its arguments, which baseline may share. The command now gets another slice for that time.

**Tests:** `TestAHookWithItsOwnContextLeavesPlansOnTheirConnections`.
