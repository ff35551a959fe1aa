# After a redirect, the agent's own 404 page was served as enhanced

**Found by:** A tester, which is a model.

**How it showed:** It was 203 of 203 enhanced replies, where the model added a slash to the path.

**Cause:** `Location` was passed on unchanged, and led to the agent's root. The redirect counted as the call's answer.

**Fix:** A redirect on the same host is rewritten to lead through the stage again, and the plan then owes one more call. If its library does not follow, the plan fails and says so.

**Tests:** `TestARedirectStaysInItsStageOrFailsThePlan`.
