# A slower call beside a fan-out let a partial result through

**Found by:** A tester, which is a model, in a fix for 0.5.

**How it showed:** Of 200 plans that gave up collecting answers, and then waited for one slower call, 167 were served.

**Cause:** [A fix for lost harvest](bug-quick-call-beside-slow-one-fails-plan.md) forgot a deadline once another call had ended after it. That shows nothing about the answers.

**Fix:** That rule is gone.

**Test:** `TestASlowerCallBesideThemNeitherFailsNorExcusesCallsWithTimeouts` in internal/base/extra.

**Cost:** A correct plan fails if it waits for a slower call past the timeout of others, and those shared that timeout or used over half of it. A `Split` keeps its parts' timeouts apart.
