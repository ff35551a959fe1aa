# Three tests took Ebb's word that it was starved

**Found by:** A reviewer, which is a model, reading f169570, 839aa35 and 9faf7d3.

**How it showed:** A client that wrongly thought itself short of CPU would have passed the real pair at the default cutoff, the live audit and the digits example.

**Cause:** Each excused a lack of enhanced replies if the replies' own reason was `starved`.

**Fix:** The excuse also needs evidence from outside Ebb: the test's own timer was late for over 0.2% of the time, or, in the Go tests, over 1% of its own cores was stolen (`slowtest.WatchMachine`, `examples/digits/busy.py`).
The Go tests ask for it in each wait or run, and for stalls spread over half of that. The example asks for it in 8 runs of 10.
Without it, a real pair's run is doubled only once. A run with enhanced replies and no acknowledged record is never excused.

**What failed:** Taking the most stolen of all the machine's cores. It excused a client that was patched to be always starved, on cores where the real one passes at once.

**Limit:** A machine that is always busy always gives that evidence. The patched client was still excused where the timer was 0.5% to 0.9% late, before stalls had to be spread. There, only `TestExtraWorkStartsSoonInThinTraffic` and the tests with a long cutoff require extra work.
