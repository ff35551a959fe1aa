# A plan's Redis commands skipped hooks, or passed them twice

**Found by:** A tester, which is a model.

**How it showed:** With a hook that prefixes keys, every enhanced reply was empty. So it was with another `DB` on the second client.

**Cause:** A plan's command left baseline's hooks at Ebb's place among them, and entered the second client's at the top. Nothing compared the clients.

**Fix:** The command passes all of baseline's hooks, and crosses over after the last. When baseline gets another hook, the next plan puts a new crossing behind it. It enters the second client past that one's hooks. A second client with another `DB`, `Protocol` or names of shards fails plans, with an error that gives both. An error from a later hook fails the plan.

**Rejected, by reasoning:** Refusing later hooks, which 0.4 allowed. Copying `DB` to the second client, which may have connected already. Always skipping its hooks: a program that adds one to it alone, after `Store`, wants to watch plans.

**What remains:** A hook that baseline gets before `Store`, and the second client after it, still runs twice. go-redis does not list a client's hooks.

**Tests:** `TestAPlanSendsAndGetsWhatBaselineDoes` (seeded calls, three kinds of client, seven orders of hooks), `TestALaterHooksErrorFailsThePlan`, `TestAHookMayWatchOnlyPlans`, `TestAClientThatWouldAnswerOtherwiseFailsPlans`.
