# Tokens of a lost cluster filled the sender, which then dropped every valid outcome

**Found by:** A tester, which is a model.

**How it showed:** After 100,000 of them, a healthy ledger got none of 200. Two testers found it, the second as `foreign-tokens-end-recording`.

**Cause:** They are retried for a week, and a full queue dropped the newest. A batch of them also paused the sender for a second.

**Fix:** A full queue drops one that has been tried already, and a full batch of new ones ends the pause.

**Tests:** `test_outcomes_that_the_ledger_never_takes_make_room_for_new_ones`, and its twin in Java.
