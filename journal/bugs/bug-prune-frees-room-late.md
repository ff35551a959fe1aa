# A prune sometimes freed its room late

**Found by:** An author, which is a model, on rerunning older cases.

**How it showed:** In 2 of 3 runs at 218ec21f, and 1 of 3 at 40d23deb, a prune of 44 MiB of restored records left over half as much in use after 25 s. A listing showed one segment of the log with 15 MB, and four tables with 8 MB.

**Cause:** `ShedLog` flushed the database, and then sealed the log's segment. One entry that came in between, such as a tally or a record, kept the whole segment. A leader also cut its log only once, so what a follower still needed at that moment stayed. 0.4 has the same code.

**Fix:** The segment is sealed first, and the flush waits until all of it is applied. The node remembers how far its log is to be cut, and cuts more as followers catch up.
The sweeper also compacts the tallies and indexes that a prune has deleted, which were left to pebble.

**Test:** `TestTheLogIsShedThoughARecordArrivesMeanwhile`. Without the fix the log stays at 204 KB. The later cut for a follower and the compaction of tallies have no test of their own.

**Wrong guess:** that the way in which tallies give way to records was to blame. That was [another bug](bug-shed-before-prune-raises-its-floor.md).

**Left:** what the four tables held was not traced. It was probably [outcomes that were filed late](bug-round-files-pruned-outcomes.md).
