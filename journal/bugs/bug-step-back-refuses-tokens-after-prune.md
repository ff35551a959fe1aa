# After a prune, a step back of the clock got fresh tokens refused for good

**Found by:** A tester, which is a model.

**How it showed:** After `prune --before 1h`, the controller's clock stepped back 2 h for 3 s. All 500 outcomes of that time's replies got `past_horizon`.

**Cause:** Tokens follow any step back of under a day, since that is inside the ledger's horizon. But a prune moves the horizon.

**Fix:** The ledger's estimates, which the leading controller reads every second, carry the time of the last prune. While the wall clock is before that, tokens go by the time since the start.

**A wrong first try:** dating them at the prune's time. The same clock times quiet periods, and would have stood still.

**Test:** `TestTokensFollowNoStepBackPastAPrune` in internal/control/controller.

**Left:** the second or so before a leader has heard of the prune, and a leader whose clock was already that far behind when it started.
