# After an interrupted prune, `ebb value` overstated the uplift

**Found by:** A tester, which is a model. 48a21cb does the same.

**How it showed:** Under `missing_outcome: zero`, with clicks posted late, a true uplift of 0.2 was reported as 0.336 (0.321 to 0.351) until the prune was run again.

**Cause:** A prune deletes in the order of arrival, so notices go before their outcomes. Reports counted the outcomes that were left.

**Fix:** Reports and exports leave out all that was issued before the prune's time, which its first step stores. So to them a prune happens at once.

**Test:** `TestAPruneHidesAllThatItWillDeleteFromItsFirstStep` in internal/value/ledger.

**Left at first:** a backup still held those rows: see [bug-restored-half-prune-biases-value](bug-restored-half-prune-biases-value.md).
