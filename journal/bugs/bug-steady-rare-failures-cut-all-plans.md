# Rare, steady failures cut every plan soon after a start

**Open.** There was no time for a fix that a tester could still try.

**Found by:** A tester, which is a model, in a checked run under faults.

**How it showed:** One baseline in 500 failed, whatever plans did. After 13 s, enhanced replies fell to 1% for up to 42 s, and the status blamed more failures than usual. Baseline was unharmed.

**Cause, from reading:** The usual share comes from the 2 s before plans start, which often have no failure, and is then taken as exact.

**What to try:** compare with the upper end of its interval. That would also let a plan's own rare failures through, so both need measuring.

**Test:** `TestSteadyRareFailuresBringNoCut` is expected to fail.
