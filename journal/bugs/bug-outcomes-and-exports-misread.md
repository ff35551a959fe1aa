# Posted outcomes and exports were misread

**Found by** testers, which are models.

| How it showed | Fix |
|---|---|
| One mistyped entry sank its batch, and a repeated `outcomes` key dropped a list | The body is walked entry by entry |
| A field such as `metric` was ignored, so a second metric displaced the first | Such an entry is refused |
| DuckDB took `probability` for integers after a time in shadow mode | Numbers always have a point or an exponent |
| Ids overflowed signed integers | Columns are signed, and new sources have 63 bits |
| DuckDB failed at the first name with a comma, if its sample of rows had no quote | The header's last name is quoted |

The last was found by `TestDataToolsReadEveryValueBack`, which tries eleven readers. Parquet's delta encoding was dropped as a precaution; no reader was shown to fail on it.
CSV cannot say that a name such as `1.10` or `NA` is text, so the manual recommends Parquet.

**Cost.** Reading a batch of 10,000 took 39, 49 and 54 ms, against 30, 30 and 33 in 0.3 (`BenchmarkAFullBatchOverHTTP`, alternately, on a busy machine).
