# The test of a replica that reads nothing needed speed

**Found by:** The whole suite under `-race`, beside ten spinning processes on six cores, with each test program paused now and then for up to 0.3 s.

**How it showed:** `TestAReplicaThatReadsNothingCostsNoRequestAndNoMemory` did not get its 1,000 attempts within a minute.

**Cause:** The test was wrong. Its plan never finishes, so it is rightly priced out and only explored. On two busy cores that left as few as 10 attempts a second.

**Fix:** It allows a minute for each hundred. The 1,000 attempts, their payload and the bounds on memory and goroutines are the same.
