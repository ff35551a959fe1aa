# Late records no longer have their hour tallied again

**Problem.** Whether an outcome counts depends on its neighbors' notices, and sums cannot give a record back. So once a thousandth of an hour's verdicts had changed, the hour was read again, by the leader and by every report meanwhile.
An outage of notices is enough, since late outcomes go on completing its blocks of IDs for hours. After one of 30 s in six minutes at full size, a plain `ebb value` read 169 million rows and took 205 s, on two cores.

| Option | Verdict |
|---|---|
| Subtract the misfiled outcomes | Not built. Extremes do not subtract, and an outcome of 1e15 would leave noise. |
| Note which blocks hold them | Not built. One block of 64 IDs has its outcomes in about as many blocks of rows. |
| Batches of doubtful outcomes, each with its sums | Not built. Verdicts change at random places, so each round would read most batches. |
| **Sums that only grow, and the doubtful outcomes filed by ID** | Kept. |

A doubtful outcome is summed as unfair for good. While it seems fair it is also in the *trusted* sums, and once that is sure, in the *redeemed* ones. A report counts those two as fair.
So turning fair costs one look-up. Turning unfair drops the trusted sums, which are made again from their own outcomes alone.

That is done at every change while they span up to 1,024 blocks of IDs. Beyond that it waits, as the whole hour did, until blocks with a wrong verdict hold a thousandth of the requests. Turning fair no longer waits at all.

The first 250 blocks of that ledger were replayed once in each build, with a round of hourly tallies after every 25, on one core.

| Ten rounds | Before | After |
|---|---|---|
| Most rows read in one | 13.9 million, which was the whole hour so far | 1.7 million |
| Time of each | 1.2 to 2.3 s, but twice 9.7 and 11.0 | 1.8 to 4.4 s |
| Added to the log by each | 1 MiB | 11 to 79 MiB |

So an outage now costs disk and log, twice over while there are five-minute tallies. An entry goes once its outcomes are redeemed or pruned.
Those bytes at first lengthened the leader's rest, which would have left reports 20 s of records to read.

A tally says which filed outcomes it needs. If one is missing, or a guess from before this change is wrong, the hour is made again, from [the index of seconds](index-of-seconds.md) if that has it.
That is what the report above did on the old folder, in 12 s.
