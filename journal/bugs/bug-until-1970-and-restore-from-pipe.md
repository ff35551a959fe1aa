# `--until 1970-01-01` exported everything, and a restore from a pipe failed late

**Found by:** A tester, which is a model.

**Cause:** That date is second zero, which on the wire means no bound. A restore reads its file twice, and said only "illegal seek" after the first.

**Fix:** Second zero is sent as the second before. A restore refuses a pipe at once, and says why; `--check` still takes one.

**Tests:** `TestNothingWasAssignedBefore1970` and `TestRestoreSaysThatItNeedsAFile` in cmd/ebb.
