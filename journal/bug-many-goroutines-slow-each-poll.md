# A job with hundreds of goroutines slows baseline

**Open.**

**Found by:** A tester, which is a model. 41e8f0c does not reach this far.

**How it showed:** On two cores, with a job whose goroutines each call `Yield` every 50 µs, baseline's p99 was 1.86 and 1.89 times that with no extra work for 220 goroutines, 1.33 for 110, and 1.07 for 40 or 2. The machine was busy, and two of three controls were too noisy to count.

**Cause:** By reading, a poll ends only once every runnable goroutine has reached `awaitPoll`, and each computes a slice first. That is 5.5 ms here.

**Fix:** Not tried yet.

**Test:** None yet.
