# `--before 6m` meant six minutes

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** `ebb ledger prune --before 1m --yes`, typed for a month, deleted all but the last minute. `--before 0` deleted everything.

**Cause:** The text went to `time.ParseDuration`.

**Fix:** Every time on the command line refuses a bare number of `m`, and zero. Minutes are `6min`. `1h30m` cannot be months, and stays.

**Test:** `TestAPeriodThatCouldMeanTwoThingsIsRefused` in cmd/ebb.
