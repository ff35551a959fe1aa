# Reports on parts of hours

**Problem.** `ebb value --since 1h` begins inside an hour, and read that hour's records. At full size those are 1.4 billion, and their late outcomes lie in every later block.

| Option | Verdict |
|---|---|
| Round every age to the hour | `--since 10min` would cover up to 70 minutes. |
| Subtract a saved prefix from the hour | Extremes do not subtract, and late outcomes change every prefix. |
| A tally for each minute | Each late outcome rewrites its tally. By arithmetic, a day of them would keep the tallies three minutes behind, which reports must then read. |
| Five minutes in place of hours, for all time | Tallies would take up to twelve times the disk. |
| **Five minutes as well, for the last day of a busy ledger** | Built. |

The same code makes both lengths, in separate rounds, so the hours never wait. A block is thinned only once both have it. The command rounds an age back to five minutes only on a large ledger, and says so.
`go test ./internal/value/ledger -run TalliesSay -tally-seeds 100` compares the result with a scan.

On 60 million records of one day (`go run -C bench ./tallies ADDR --records 60000000 --days 1`), ages of 10 minutes, 1, 6 and 12 hours took 0.19 to 0.34 s, in three runs each on a busy machine. The former code was not timed on that data.

The report for 12 hours counted 0.2% more requests than `--scan`, and its worst estimate differed by 8% of a margin. That was before [estimates stopped jumping](least-width.md), and was not run again.
The period began near lost notices, and a scan does not see an outcome's neighbors from before its period, which is the likely cause of the counts.

## Not done then

All but the last were taken up in [the index of seconds](index-of-seconds.md) and [late verdicts](late-verdicts.md).

- An exact time between two tallies still reads records, and so does an age under five minutes.
- An hour whose guesses about lost notices turn out wrong is still made again, and a report does that itself if the leader has not finished. Answering from the stale tally would be quick, and wrong by [up to three quarters](bugs/bug-tallies-depend-on-order.md).
- Both are slow for one reason: blocks are in order of arrival, so a time's late outcomes lie in every later block. Dropping the other rows straight after decoding halved that cost:
  `BenchmarkAReportFromAnExactTime` took 0.41, 0.50 and 0.53 s, alternating with 1.01, 0.97 and 0.96. Decoding is most of the rest.
- In thin traffic, no design answers from any second without records: the difference between two such answers is a single request. At full size, tallies for each second could, if outcomes were stored by time of issue. So the delay is a defect, not a limit.
- Moving only the misfiled outcomes into the fair sums should pass `TestLateNoticesMakeNoReportReadTheirHourAgain`. It was not built, since after a restore those lie in all of the hour's blocks, and sums cannot give back an outcome that turns unfair. A fix needs outcomes that can be found by ID.
- On two cores, 100 million records of 14 days took 0.44, 0.42 and 0.43 s, alternating with DuckDB's 3.4, 3.7 and 3.2. That is an eighth, and the aim was a hundredth.
  Over a third is merging, mostly of the sticky holdout's groups, and a quarter is loading the journal. Neither grows with the records.
