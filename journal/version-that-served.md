# Recording the version that served

**The problem.** In a roll-out, 569 of 765 replies came from v1, and the ledger called them all v2.

**Storage.** The token gains a flag and a last name, which 0.3 ignores. A new block format would have stopped 0.3's followers in a rolling upgrade, or needed a switch once all were upgraded.
Instead the name goes in a field that 0.3 stores and never reads: the segment of a row's refused draw. That costs 11 bytes a row before compression. Version 0.3's `ebb value` read such a ledger.

**Estimates.** Comparing the replies of one version with all held-out requests is biased, since a zone or a size of request may go with both the version and the outcome.
So time is split, in steps of 20 s, and each span keeps both arms. Spans in which versions served together get one estimate.
Keeping a tally for each step would take 3 kB for each step and segment, so the report reads the ledger twice instead, and only if a version changed. That doubles its time.

On real processes, with true gains of 1 for v1 and 3 for v2, one run gave 1.03 (0.89 to 1.17), 3.03 (2.93 to 3.13), and 1.17 (1.02 to 1.31) for the span that was 9% v2.

**Outcomes on their way.** Rows do not say when they arrived. The report instead looks for a last stretch of requests with clearly fewer outcomes, which also shows a pipeline that has stalled.
A true fall of over a fifth looks the same, so it is a note and changes no estimate.
