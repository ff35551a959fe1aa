# Many named outcomes stalled `ebb value`

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** With 1,000 names in 128 segments, a minute of traffic was not reported after 60 s and a gigabyte.

**Cause:** Past the bound on tallies, the command gave every row to a tally for each listed name.

**Fix:** A scan sums requests once, and each name's outcomes apart, as stored tallies do. It takes 128 names at a time, and after the first pass only recorded ones. The case took 18 s and 207 MiB on busy cores.

**Test:** `TestAScanCostsNothingForOutcomesThatNoRecordHas` and `TestAScanReportsMoreOutcomesThanItReadsAtOnce`.

**Left:** `prune --keep-tallies` refuses such an hour, and deletes none of it.
