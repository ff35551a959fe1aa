# A moved pilot awaited a stray that was answering

**Found by:** A tester, which is a model. It came with [the fix before it](bug-moved-pilot-waits-for-its-stray.md).

**How it showed:** The moved pilot stayed `starting`, so the stray was the only leader, and took a stop that was later lost.

**Cause:** That fix dropped the stray's answer, and the survey counted it as silent.

**Fix:** To a group of one, a stray answers as an empty disk would.

**Test:** `TestAGroupShrunkToOneDoesNotAwaitAStrayThatAnswers`.
