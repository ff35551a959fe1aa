# A twin froze a process group that had taken an ended one's number

- **Found by:** a tester, which is a model.
- **Symptom:** After pids had wrapped, `ebb stop` froze a worker of baseline's, and 141 of 536 requests failed.
- **Cause:** The twin signalled the copy's groups by number, and never forgot one that had ended.
- **Fix:** Signals go through a pipe that the group owns, which the kernel ties to the group itself. Ended groups are forgotten.
- **Test:** `TestAFreezeSparesAGroupThatHasTakenAnEndedOnesNumber`.
- **Found with it:** ports were checked only until the copy's first probe, and a copy that hung with no call was never replaced. Both are fixed.
