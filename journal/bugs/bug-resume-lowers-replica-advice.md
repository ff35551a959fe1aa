# A resume lowered the replica advice

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** After a stop of two minutes, it went from 19 cores to 15.

**Cause:** Demand was drawn while caps were still ramping up, and that one sample counted as having lasted through the stop.

**Fix:** Nothing is drawn until the ramp is over, and one sample counts for at most 40 s.

**Test:** `TestAResumeLeavesTheAdviceAlone` in internal/control/services.
