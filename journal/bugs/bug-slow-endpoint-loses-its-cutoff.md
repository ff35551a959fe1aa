# An endpoint with a long tail lost all extra work

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** With one baseline in 20 taking 2 s, every request read `no_cutoff` after about a minute.

**Cause:** A baseline was counted into the tail of the lease that it began under, which had been summed up and replaced. So none over half a second counted, and the client trimmed its cutoff to nothing.

**Fix:** The counters outlive renewals, and each renewal empties them. After 80 s, 1,277 of 1,499 replies were enhanced.

**Test:** `TestBaselinesThatOutlastARenewalCountInTheClientsTail` in internal/client/choose.
