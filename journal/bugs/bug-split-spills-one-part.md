# One part of a `Split` went to a replica, and the rest ended late

**Found by:** A tester, which is a model. [The fix for refusals beside an idle pool](bug-or-stage-refused-beside-idle-pool.md) caused it, so no release has it.

**How it showed:** With four parts on a busy stage with `or:`, 8 to 34% of attempts ended `late`, where 2 to 4% had, beside replicas that were 90% idle.

**Cause:** Sending one part begins its plan. The others then went to the head of the queue that had just been found too long, and could no longer be moved or refused.

**Fix:** Only a plan that is in one part spills. Nor does one that has just ended, which the tester saw by reading.

**Test:** `TestOnePartOfASplitDoesNotSpillAndLeaveTheRestInAFullQueue` in `internal/dispatch`.

**What remains:** A split plan is refused beside idle replicas, as in 0.4. `TestASplitIsNotRefusedWhileItsOtherPoolIsIdle` is expected to fail. Moving all of its parts was not tried: they come one at a time, so the first must be decided before the rest are known.
