# A resume whose link stalled lifted a later stop

**Found by:** A tester, which is a model, at 40d23deb.

**How it showed:** `ebb resume` waited half a second for its link. A stop was confirmed meanwhile, and the resume then lifted it.

**Cause:** The command asked for the last change over the same link, so the answer included the stop.

**Fix:** It leaves out the changes that were made after it asked. A change must be later by the operator's clock, and also by the leader's less the time that the question took. The latter alone would refuse a resume that followed a stop, if its answer was slow.

**Test:** `TestAResumeWhoseLinkStallsLiftsNoLaterStop`.

**Cost:** One more round trip for each change but a stop. An operator's clock that is ahead hides a stop that came within that much of the resume's start.
