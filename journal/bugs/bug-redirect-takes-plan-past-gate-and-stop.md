# A redirect took a plan's call past its gate, and past a confirmed stop

**Found by:** A tester, which is a model.

**How it showed:** With two slots the model had ten calls at once, and 16 ran after `ebb stop --wait`.

**Cause:** The library followed a `Location` with the model's own address.

**Fix:** Such a redirect fails the plan, and the library never sees it. Following it through the stage was rejected: the agent cannot know that the address is the same model's. A plan that is always redirected so is never served until it calls the final path.

**Tests:** `TestARedirectStaysInItsStageOrFailsThePlan`.

**The model's own address:** The proxy does know that one, so it takes it out of an extra call's `Location`, which leaves the redirect inside the stage. `TestARedirectToTheBackendsOwnAddressStaysBehindTheProxy` shows it.
