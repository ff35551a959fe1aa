# Reports from hourly tallies

`ebb value` read every record, twice if a model had been rolled out. Fourteen days at full size would have taken over a day.

## Where the sums are made

Only the last of these was built.

| Option | Verdict |
|---|---|
| While applying the log | That one thread sets the peak of intake. It would add 0.25 µs or more to 1.8. |
| A cache on each node | Three times the CPU, a day to rebuild on a replaced node, and nothing that could outlive the records. |
| **The leader, in the background, with the results sent through the log** | Kept. |

Each tally says which blocks it covers, and a report reads whatever none covers. So a node with any subset of them answers rightly, and migration, kills and a spell on 0.3 need no code of their own.
The steps have the form of a prune that deletes nothing, which 0.3 passes over. A new command would have ended rollbacks at the first tally.

## Making a merge equal a scan

- **Both meanings of a missing outcome, for any name.** Requests and outcomes are summed apart, and a report takes the counts from one side. Each record is added once, not once for each combination.
- **Served versions** split time by evidence from the whole period. An hour keeps its sums apart at each of its own changes, which include all that a report can need. If a late record shows a change inside joined sums, the hour is made again.
- **Lost notices** are judged by an outcome's neighbors, which may be in other hours. Keeping their bits in each tally would grow with the clients, so the verdict comes from the set that finds duplicates.
  That set does not know who had a notice, so the scan's rule changed too: the witness is now a request with *only* a notice. Verdicts that may still change are held as records, up to 4,224 an hour.
  The rest were at first filed for good, which was [a bug](bugs/bug-tallies-depend-on-order.md).
- **The sticky holdout's periods** now grow with the length of the report, up to 17 minutes. That moved its estimates by up to a tenth of their margins from the earlier scan's, and the widths by 0.4%.
- **The bound on wild hints** depends on the order of records, in a scan too. It stays approximate. With 250 segments, 1 of 2,151 estimates differed by over 5% of its margin (8%), and the worst width by 14%.
  That was before the bound was [steadied](#a-steady-bound-on-hints), and was not run again.

`go test ./internal/value/ledger -run TalliesSay -tally-seeds 200` compares random histories with a scan, to 1e-7, but for the note on late outcomes.
It found that a prune forgot dropped notices, and that a report of very few new records learned its bound on hints from too few. The second was first blamed on a misfiling of joined sums, which was a real fault but not the cause.

## A steady bound on hints

On new data of 100 million records, the worst of 103 estimates differed from a scan's by 5.7% of its margin, with equal counts. So [mixing the baselines](least-width.md) had not removed the cause.
The bound rose by half at each hint above its percentile and then sank, so the same large hint was clipped differently in each order. Reports now use its average over up to 65,536 records.

| `ebb value --json` against `--scan` | Before | After |
|---|---|---|
| `bench/tallies`, seed 1; the same records, restored from a backup | 5.7% | 1.1% |
| Seed 2, with missing outcomes zero and unknown | not run | 0.4% and 0.4% |
| `TestLargeHintsLeaveAnEstimateTheSameInAnyOrder` | 25% | 1.2% |

Widths agree within 0.5%. The report took 0.58, 0.52, 0.48, 0.49 and 0.53 s on three cores, and scans 131 to 195 s beside other work. The first reports after a fill and a restore took 27 and 79 s on busy cores.

## Time of a report

100 million records of 14 days from `bench/tallies`, on 3 cores of a busy VM.

| Design | Seconds |
|---|---|
| Scan in 0.3, one pass; with served versions, two | 54; 130 to 154 |
| 336 hourly tallies, on one core | 1.30, 1.45, 1.41 |
| With several cores and longer sticky periods, just after the migration | 0.36, 0.38, 0.36 |
| Once all days were merged in advance | 0.18, 0.17, 0.18 |
| DuckDB on the export, main sums only, alternating with the row above | 2.53, 2.29, 2.37 |

The middle row may already have had some merged days, so the last two changes were not cleanly separated.
The aim of a hundredth of DuckDB's time is missed at this size: it is a thirteenth. The tallies' time does not grow with records, and DuckDB's does. Nothing larger was run.
A part of an hour still needs that hour's records, which at full size takes minutes or more. So periods of a day or more start on the hour.

## Dropping answered notices

Joining a notice and its outcome when a block is sealed would catch almost none: a block is 0.2 s at full size. So blocks are rewritten an hour later.

The first version did that on every node while applying the log, at about 30 ms a block. The leader now does it once and sends the result.
The disk at first *grew*, from 1,550 to 2,557 MiB, because pebble kept the old copies. With each file compacted it is 1,053 MiB, or 0.68. The aim was 0.6. Tallies are about 0.04 of that here, and do not grow with traffic.

## Intake

`lab/ledgerload --rate 0 --batch 2000 --notices`, three nodes and the load together, alternating, in thousands of records a second.

| Cores | Before | After | Ratio of medians |
|---|---|---|---|
| 8, quiet machine; tallies only | 244 (stolen time), 447, 441 | 416, 437, 439 | 0.99 |
| 3, busy machine; tallies only | 322, 328, 346 | 293, 291, 267 | 0.89 |
| The same runs, with `--thin` | 322, 328, 346 | 271, 299, 287 | 0.87 |
| With `--thin`, once a tally remembered its cells (345 to 248 ns a record) and rested longer | 270, 328, 337 | 314, 311, 297 | 0.95 |

None of these has named outcomes that rank or guard. Each of those adds an estimator to its plan's records.
