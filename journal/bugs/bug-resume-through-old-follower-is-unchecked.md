# A resume that first reached a follower of 0.4 could lift a later stop

**Found by:** A tester, which is a model, as a lead. It was shown with a stand-in for the group, and not on real processes.

**How it showed:** The resume reached a leader of 0.5 without [the last change that its sender had seen](bug-overtaken-resume-lifts-confirmed-stop.md), so it was not checked.

**Cause:** A follower of 0.4 does not know the question, and its answer was taken for the leader's.

**Fix:** After that answer the command finds the leader, with a call that 0.4 knows, and asks again.

**Test:** `TestAResumeThatFirstReachesAFollowerOf04NamesTheLastChange`.

**Cost:** Two more round trips for a change during an upgrade. While a controller of 0.4 leads, changes are as unchecked as they were in 0.4.
