# Reading a sibling's spool file stalled a Python worker's baselines

**Found by:** A tester, which is a model. [The fix for first values](bug-later-value-sent-first-by-file-time.md) caused it, so no release has it.

**How it showed:** With the agent down, a process left 90,000 outcomes. In a running worker with a 10 ms baseline, one 5 s window's p99 went from 15 ms to 411 ms under gevent, and to about 200 ms with threads.

**Cause:** The worker parsed the whole file for its first values with no pause.

**Fix:** It reads 50 outcomes at a time, and sleeps 1 ms between, unless a `close()` or an exit waits. Its own batches wait for as long as the reading goes on, or they could overtake a first value. Java has no interpreter to share.

In the tester's script on busy cores, the worst window's p99 was then 32 and 45 ms under gevent, and 25 ms with threads. The first windows had 14 to 18 ms.

**Left:** That is still a rise. By reading, its causes are the one read of the whole file, which blocks gevent's loop, and the sending of 1,000 outcomes at a time. They were not timed apart.

**Cost:** After a sibling leaves a full file, a worker's own outcomes wait in its spool for a few seconds, and longer if its interpreter is busy.

**Not done:** Parsing a file once for both its values and its sending. All files' values must be known before any is sent, so that would keep every file in memory.

**Tests:** `test_reading_a_left_file_keeps_the_interpreter_from_baseline_only_briefly` and `test_a_batch_waits_for_first_values_as_long_as_they_are_being_read`.
