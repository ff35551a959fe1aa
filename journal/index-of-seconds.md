# Reports from any second

**Problem.** A report that began or ended between two tallies read the records of up to five minutes, or of an hour after a day. Blocks are in order of arrival, so it also decoded every later block that held one late outcome of that time.

| Option | Verdict |
|---|---|
| A third grain of tallies, one for each second | Not built. Each late outcome rewrites its second, and 4,000 a second land in nearly as many different ones. |
| Copy only the late outcomes, by time of issue | Not built. It spares the later blocks, but five minutes are still 120 million records. |
| Store all records by time of issue | Not built. The same, and 0.3 could not read the folder. |
| **Runs of blocks, indexed once and never changed** | Kept. |

A run has sums for each second that has many rows in it, and copies of the other rows, which would be larger as sums. Rows whose verdict on lost notices may change are copied too, and no second spans a change of version. So nothing that arrives later can make a run wrong.
A reader checks that runs and unthinned blocks cover every block once, and otherwise reads the records as before. Kills, old folders and old members need no code of their own.
An hour that a late change of version has spoilt is now made again from this index too.

`TestAReportFromAnySecondReadsNoRecord` passes once its ledger is indexed. Its traffic is so thin that the index holds only copies, so it shows that no block is read, and not that no row is. It is now `TestAReportFromAnySecondReadsNoBlock`, and `TestTheIndexOfBusySecondsHoldsNoCopiedRow` counts the copies.
No design does better there: the difference between two seconds' reports is a single request. `TestBusySecondsAreIndexedAsSumsAndKept` shows that a busy second's entry does not grow with its rows.

## Measurements

All are on two cores of a busy VM. The former code wrote 135 million records in 8 segments, dated at the full rate of 400,000 a second (`go run -C bench ./tallies ADDR --records 144000000 --days 0.00416667 --outage 30`, stopped early).
The new code indexed that folder in two minutes. The builds then alternated, and their first rows of results were equal.

| `ebb value --missing zero` | Before, s | After, s |
|---|---|---|
| From 59 s before a five-minute tally | 23.2, 20.8, 18.3 | 3.1, 2.7, 2.0 |
| Ten seconds | 6.6, 5.0, 3.8 | 1.9, 1.5, 1.3 |
| From 216 s before one, with the outage | not run | 10.3 |

That ledger spans only six minutes, so it has few later blocks. A time over a day old has no five-minute tallies: by arithmetic, up to an hour of its seconds would still take about two minutes on these cores, where the records took twenty.
A sum for each whole part would remove most of that, and was not built. `TestAnOldExactTimeCostsNoMoreThanFiveMinutesOfSeconds` is expected to fail: such a report reads 12 times as much of the index as it did on its own day.

Two runs took 1.9 and 3.3 bytes a row, the second just after the outage, and 0.86 and 1.05 µs a row on the leader. So full size is near the threshold below.

Intake is in thousands of records a second, from `lab/ledgerload --rate 0 --batch 2000 --notices`, alternating. The build without `--thin` had `runWait` at 0, so that these short runs index at all.

| Length | 0.3 | Now | With `--thin` | Ratios of medians |
|---|---|---|---|---|
| 15 s, mostly before the index begins | 222, 244, 200 | 243, 205, 220 | 216, 193, 217 | 0.99, 0.97 |
| 40 s | 175, 226, 217 | 133, 205, 206 | 184, 201, 238 | 0.95, 0.93 |

Single pairs ranged from 0.76 to 1.10. The largest node took 456 to 516 MiB in the long runs, against 0.3's 305 to 312.

## Checks

`EBB_TEST_SWEEPS=1 go test ./internal/value/ledger -run 'IndexesSay|TalliesSay|NoOrder' -tally-seeds 80` compares with a scan through late records, restores, prunes, killed leaders, stale proposals and lost entries.

`bench/tallies/faults.py` loads three real servers while it kills and pauses them, and then restores their backup into three more under the same faults. Two runs of 9 million records had 18 faults.
In 36 random periods, treated and enhanced requests equaled DuckDB's counts on the export. Every node had the counts of `--scan`, and its estimates within 0.9% of a margin.
An earlier run had 1.6%. It was stopped, since it had no controllers and each command waited a minute for one.

The first test on a group failed under the race detector. Its first blocks were thinned before their hour counted as busy, and so were never indexed. A restore into an empty ledger can do the same to its first two million records. The test now makes the ledger busy first.

## The limit

Any exact answer needs either a second's rows or its sums. Without sums, half an hour at full size is 700 million rows, which take minutes however they are stored. With them, the disk grows.
So the index stays for as long as its records while it takes at most 3 bytes a row, and otherwise for a day. The threshold is a choice. Coarser sums for old times would move the trade, and were not tried.

Blocks are also read for a ledger under about 600 records/s, for blocks that were thinned before they were indexed, and for the five minutes that a prune has split.
