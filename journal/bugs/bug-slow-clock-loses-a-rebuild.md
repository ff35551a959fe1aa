# A rebuild under a slow clock gives way to an earlier override (open)

**Found by:** A model, by inference from [the fix that dates forks](bug-rebuild-loses-to-older-overrides.md).

**How it showed:** In a test of the rule alone, a node that is rebuilt a minute after the others' override, with its clock an hour behind, gives way to them. It was not run on real processes.

**Cause:** Two histories that never heard of each other are ordered by their nodes' wall clocks.

**Fix:** None was built. Their records are the same as if the override had come later, and then the operator means it to stand. Letting a rebuild always win fails in that order. Only a witness that saw both could tell, such as the clock of the operator's own machine, which may be wrong too.
The members that are cut off cannot be stopped by a rebuild that does not reach them.

**Test:** `TestARebuildUnderASlowClockOutranksAnEarlierOverride` is expected to fail.
