# A round of tallying filed outcomes that a prune had just deleted

**Found by:** An author, which is a model, when `prune-frees-no-room` failed once on busy cores.

**How it showed:** 25 s after a prune of 44 MiB the folder held 23 MiB, and after another prune and a restart 10 MiB, for records that took 0.1 MiB. That folder was not kept.
With the prune put off by 0 to 4.5 s, 2 of 5 runs were left with 12 MB of filed outcomes, though the other runs' records needed none.

**Cause:** A round works from a snapshot. A prune that began meanwhile deleted the filed outcomes, and had the round's tallies refused, but the round's edits of the indexes were still taken. They stayed in the log, and in the database until a prune with a later time.

**Fix:** The leader proposes no step of a round once a prune has begun since its snapshot, and a prune's first step waits for those on their way. What a log entry means is unchanged. None of 5 such runs had any left.

**Test:** `TestARoundThatAPruneOvertakesFilesNothing`.

**Cost:** a round that a prune overtakes is done again, for the index and the days too.
