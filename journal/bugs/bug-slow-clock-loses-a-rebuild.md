# A rebuild under a slow clock gave way to an earlier override

**Found by:** A model, by inference from [the fix that dates forks](bug-rebuild-loses-to-older-overrides.md).

**How it showed:** In a test of the rule alone, a node that is rebuilt a minute after the others' override, with its clock an hour behind, gives way to them. It was not run on real processes.

**Cause:** Two histories that never heard of each other are ordered by their nodes' wall clocks.

**Fix:** `ebb members rebuild` and `override` state the time, and the node refuses them if its own differs by over 30 s. So one wrong clock, slow or fast, dates no fork.

**Cost:** the operator must first set the wrong clock, or run the command on the node if that one is right. A command or a node of 0.4 checks nothing.

**Rejected, by reasoning:** comparing the forks' ages when the two histories meet. That cancels a steady error, but not one that was put right meanwhile, and callers that reach both sides first could not agree on it.

**Left:** the operator's clock is as wrong as the node's, as when the command runs there, or two forks are under a minute apart. No fix is possible for the first. Take a rebuild at 12:00 under clocks that are an hour slow, and one at 11:00 under right ones, each followed by a power loss and a right clock. Every disk and message is the same in both, but an override at 11:30 should lose to the one and beat the other.
What the loser took stays in its folder, for `ebb import --folder`.

**Tests:** `TestANodeWhoseClockDiffersFromItsOperatorsDatesNoFork`. `TestARebuildUnderASlowClockOutranksAnEarlierOverride` is expected to fail.
