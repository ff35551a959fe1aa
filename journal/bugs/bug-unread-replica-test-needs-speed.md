# The test of a replica that reads nothing needed speed

**Found by:** The whole suite under `-race`, beside ten spinning processes on six cores, with each test program paused now and then for up to 0.3 s.

**How it showed:** `TestAReplicaThatReadsNothingCostsNoRequestAndNoMemory` did not get its 1,000 attempts within a minute.

**Cause:** The test was wrong. Its plan never finishes, so it is rightly priced out and only explored. On two busy cores that left as few as 10 attempts a second.

**Fix:** It allows a minute for each hundred. The 1,000 attempts, their payload and the bounds on memory and goroutines are the same.

**That was not enough.** Four copies under `-race` on three cores failed 5 of their first 9 runs. Four still made too few attempts, and one broke the bound on memory.
In a profiled run, 1,000 attempts took 248,000 requests and the heap grew by 49 MB. Over half of the heap was in the store of the test's own server, which keeps a notice of each request.

**Second fix:** The client is scripted to attempt every plan, so nothing depends on prices and nothing reaches the ledger. The attempts, payload and bounds are the same, and now come within seconds. The background load is gone.
Six copies on three cores passed 24 runs of 24, and the heap grew by at most 6 MB. A client that is patched to keep its sent frames fails, with 260 MB.

**It did not try the queues' limits.** With those on queued, held and unseen bytes all lifted, the heap grew by only 15 MB and the test passed, since the replica's 32 slots bounded the calls. A second case gives the replica a slot for every call, and calls of 2 MiB. It grows by 97 MB with the limits lifted, and by under 5 MB with them.
Measured at once, it failed 3 runs of 20 under `-race`, probably for calls that were still on their way. Given a minute, it passed with no limits, since all was freed after 10 s. It waits for up to 8 s.
