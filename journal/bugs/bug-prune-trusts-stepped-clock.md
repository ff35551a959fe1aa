# A scheduled prune during a clock step deleted every record

**Found by:** A tester, which is a model. It came with the fix for [boot-clock-expires-tokens](bug-boot-clock-expires-tokens.md).

**How it showed:** `prune --before 90d` ran on a pilot whose clock was a year ahead for 2 s. All 500 outcomes were gone, and new ones were refused for 275 days.

**Cause:** The check for a time in the future asked only the wall clock. Asking both clocks would not be enough: a step of 80 days, or a wrong clock on the command's machine alone, gives a time in the past, and deletes 80 days too many.

**Fix:** The command sends its own clock's reading. The leader refuses if that is over an hour ahead of the earlier of its two clocks, and judges the future by that one too.

**Test:** `TestAPruneByAClockThatIsAheadDeletesNothing` in internal/value/ledger.
`TestAWrongClockExpiresNothingOnceItIsRightOrIfItWasRight` wanted a prune to work at once on a node that had started a month behind. Those are the inputs of this bug, so that part now restarts the node first.

**Rejected:** taking recent records as a witness that the step was right. Their dates come from the same clock.

**Cost:** a leader that started over an hour behind refuses prunes, and says why, until it is restarted.

**No fix is possible** if the leader starts under the same wrong clock as the command: nothing then disagrees. A real pilot that was restarted a year ahead lost all 500 outcomes to `prune --before 90d`.
Refusing a prune that would delete every record was rejected on paper: one reply under the wrong clock defeats it, and an operator with a full disk may mean it.
`TestAPruneByTheWrongClockThatTheLeaderStartedWithDeletesNothing` is expected to fail.

**In 0.4** that test passes. A ledger cannot tell a jump of every clock from a pause, so it treats both as a jump: a period is counted back through the records, and a gap counts for at most a day.
Counting from the newest record would fail at the first record under the wrong clock. Refusing would stop a scheduled prune after each real pause.
