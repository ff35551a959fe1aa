# A Java service with a small heap could not read its own spool

**Found by:** A tester, which is a model. 0.4 did not have it.

**How it showed:** A service with `-Xmx64m` spooled 100,000 outcomes in an outage. Each later start met an `OutOfMemoryError` and sent none, or died under `-XX:+ExitOnOutOfMemoryError`.

**Cause:** The client held the whole file as bytes, as text, as lines and as outcomes, and kept every token to know its first value. The error then ended the thread that sends leftovers. Writing a file anew made three whole copies too.

**Fix:** Files are read and written 64 KiB at a time. First values are kept under a 128-bit digest of the token and name. If the heap is full for another reason, the thread logs that and tries again later.

**Cost:** Learning the first values of 100,000 outcomes took 1.35 s on two busy cores, against 1.07 s. New outcomes and `close()` used to wait 1 s for that, so they now wait while the reading moves, and give up only after 1 s without a batch.

**Python:** It parses a batch at a time, but holds the file's bytes once. A file of 20 MB took 61 MB at the peak. It has no heap limit of its own, and was left as it is.

**Tests:** `testAFileLargerThanTheHeapIsWrittenAndSent` and `testALongStretchOfDamageCostsOnlyItself`.
