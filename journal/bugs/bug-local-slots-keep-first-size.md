# Local stages kept the slots of the process's first size

**Found by:** A tester, which is a model, by reading, beside [the bug in quotas](bug-local-stage-spends-cpu-quota.md). That fix left it.

**How it showed:** Only in a test. After `GOMAXPROCS` fell with a container's limit, local stages could take every core. After a rise they could not use the new ones.

**Cause:** The slots were a channel, made once.

**Fix:** They are counted against `GOMAXPROCS` whenever one is asked for or freed. Nothing else was tried.

**Test:** `TestTheSlotsFollowAChangeOfCores` in `internal/client/cores`.
