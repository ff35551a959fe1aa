# A log on a hung disk stopped all recording for a minute

**Found by:** A tester, which is a model. 48a21cb does the same.

**How it showed:** The ledger leader's disk hung, and its standard error was a file on that disk. The others elected a leader, but 0 of 2,000 calls of `Record` were acknowledged.

**Cause:** Logging wrote in the caller's goroutine. The Raft loop blocked in the line that says that the disk is stalled, so the node went on saying that it led, and callers waited for it.

**Fix:** Every command of `ebb` writes its log from a goroutine of its own. A caller waits for its line for up to 100 ms, and not at all while an earlier line is outstanding. All 1,998 calls were then acknowledged.

**Rejected on paper:** never waiting. The last lines before a crash would be lost, and every exit would need a flush.

**Tests:** `TestALogThatHangsStopsNobodyAndCatchesUpInOrder` and `TestALogThatKeepsUpHasEachLineAtOnce` in cmd/ebb.

**Cost:** While the log is behind, lines past 4 MiB are dropped, and an exit loses those that wait.
