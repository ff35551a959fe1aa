# A Python or Java plan outlasted its dispatcher's lease if its agent was paused

**Found by:** A tester, which is a model.

**How it showed:** A relay was cut off from the controller, and the agent was paused just before `ebb stop --wait`. Python stages ran for 1.1 s after the stop was confirmed. None was served.

**Cause:** [The dispatcher's earlier end](bug-plan-outlasts-dispatchers-lease.md) only set a timer in the agent. The service had the cutoff of a `HOLD` that was sent before the dispatcher had answered.

**Fix:** The agent sends a second `HOLD`, with the shorter cutoff, ahead of the `RUN`. Both clients already take a plan's deadline from the last `HOLD`, so neither changes. The tester's case is in Python, and Java's code was only read.

**Test:** `TestARemotePlanIsToldOfItsDispatchersLease` in `internal/client`. The dispatcher's answer may come before the first `HOLD` or after it, and it tries both.

**Cost:** One more frame for a plan that is cut short, and one more turn at the route's lock for each remote plan that awaits its dispatcher's leave. If the agent gives no result, such a request's explanation shows the shorter cutoff.

**Wrong guess:** The first fix took the agent's timer to be enough.
