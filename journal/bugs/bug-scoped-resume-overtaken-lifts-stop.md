# A plan's or a zone's resume whose link stalled lifted a later stop

**Found by:** A tester, which is a model, at dba12d57.

**How it showed:** As [for a plain resume](bug-overtaken-resume-lifts-confirmed-stop.md). Hundreds of extra calls ran after a confirmed stop.

**Cause:** A scoped change first checks its name and the controllers' versions. The stall was spent there, and the command noted its start only afterwards.

**Fix:** It notes its start before it sends anything. A scoped `limit` does too.

**Test:** The plan and the zone in `TestAResumeWhoseLinkStallsLiftsNoLaterStop`.

**Cost:** None.
