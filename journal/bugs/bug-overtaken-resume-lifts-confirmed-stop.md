# A resume whose link stalled lifted a later stop

**Found by:** A tester, which is a model, at 40d23deb.

**How it showed:** `ebb resume` waited half a second for its link. A stop was confirmed meanwhile, and the resume then lifted it.

**Cause:** The command asked for the last change over the same link, so the answer included the stop.

**Fix:** It leaves out the changes that were made after it asked. The command's start is the leader's time in the answer, less the time that has passed at the operator's. That is too early by the answer's way back, so a change that seems later is asked about up to 16 times, and the quickest answer counts. A client's own last change is always seen.

**What failed:** The first fix also asked that the change be later by the operator's clock, so a clock that was ahead hid the stop. A change's number alone cannot do: a new command has seen none, and its first question can stall too.

**Test:** `TestAResumeWhoseLinkStallsLiftsNoLaterStop`, with a clock that is right, ahead and behind.

**Cost:** One more round trip for each change but a stop, and 16 for one that is refused. A resume that begins less than one way's latency after another operator's stop is refused too.
