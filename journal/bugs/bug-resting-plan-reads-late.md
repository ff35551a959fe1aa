# A plan that every gate refuses for its failures mostly reads `late` (open)

**Found by:** A tester, which is a model.

**How it shows:** Gates rest a plan whose calls keep failing. Its requests get baseline, as they should, but their reason is `late`, which points the operator at the plan's speed.

**Cause:** A gate gives no reason for a refusal. An order that has been sent to a gate has begun, so the dispatcher drops it, and the client takes that for late.

**Rejected, by reading:** The verdicts that exist. `BUSY` and `NO_HOST` change the request's arm, so they are only for refusals that held-out requests get too.

**Not tried:** A flag on the gate's refusal and another on the verdict, as for `capped`. The controller counts endings for its prices and its troubles, so the scenarios would have to be run again.

**Test:** `TestAPlanThatEveryGateRefusesAtOnceIsNotCalledLate` in `internal/dispatch` is expected to fail.
