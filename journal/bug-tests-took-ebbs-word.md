# Three tests took Ebb's word that it was starved

**Found by:** A reviewer, which is a model, reading f169570, 839aa35 and 9faf7d3.

**How it showed:** A client that wrongly thought itself short of CPU would have passed the real pair at the default cutoff, the live audit and the digits example.

**Cause:** Each excused a lack of enhanced replies if the replies' own reason was `starved`.

**Fix:** The excuse also needs evidence from outside Ebb: the test's own timer was late for over 0.2% of the time, or, in the Go tests, over 10% of a core was stolen (`slowtest.WatchMachine`, `examples/digits/busy.py`).
Without it, a real pair's run is doubled only once. A run with enhanced replies and no acknowledged record is never excused.

**What failed:** A bar of 1% of stolen time. It excused a client that was patched to be always starved, on cores where the real one passes at once.

**Limit:** A machine that is always busy always gives that evidence. There, only `TestExtraWorkStartsSoonInThinTraffic` and the tests with a long cutoff require extra work.
