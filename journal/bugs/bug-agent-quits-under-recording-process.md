# At SIGTERM the agent left before a process that only records

**Found by:** A tester, which is a model.

**How it showed:** It ended at once, and the ledger lacked 200 of 200.

**Cause:** A drain awaited sessions, and such a process has none.

**Fix:** A sender with a session says so. After a batch from any other in the last 10 minutes, the drain takes all of `--drain`, which is its cost. Opening a session in `record` would not help plain posts.

**Tests:** `TestADrainGivesAllItsTimeToASenderWithNoSession`.
