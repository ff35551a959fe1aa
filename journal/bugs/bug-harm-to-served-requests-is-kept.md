# A harmful plan was kept for requests that it hardly served

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** `ebb value` gave -0.196 a reply, and the plan served 66% of those that it harmed.

**Cause:** [The weights of verdicts](bug-targeted-plan-escapes-guardrail.md). A withdrawal also needed a loss at the mean hint, where there was a gain.

**Fix:** The same, and an estimate now says by itself that served replies are harmed. To return, the plan's gain must exceed the gap between everyone and the chosen.

**Test:** `TestHarmToTheServedIsNotOffsetByRequestsThatAreOnlyExplored`.
