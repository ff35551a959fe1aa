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

`TestAReportFromAnySecondReadsNoRecord` passes once its ledger is indexed. Its traffic is so thin that the index holds only copies, so it shows that no block is read, and not that no row is.
No design does better there: the difference between two seconds' reports is a single request. `TestBusySecondsAreIndexedAsSumsAndKept` shows that a busy second's entry does not grow with its rows.

## The limit

Any exact answer needs either a second's rows or its sums. Without sums, half an hour at full size is 700 million rows, which take minutes however they are stored. With them, the disk grows.
So the index stays for as long as its records while it takes at most 3 bytes a row, and otherwise for a day. The threshold is a choice. Coarser sums for old times would move the trade, and were not tried.

Blocks are also read for a ledger under about 600 records/s, for blocks that were thinned before they were indexed, and for the five minutes that a prune has split.
