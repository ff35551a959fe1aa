# The test of a real pair needed spare cores

**Found by:** A full run of CI, beside other work.

**How it showed:** `TestPairOnRealProcessesKeepsItsPromises` failed with "coverage is 0". With three copies and six spinning processes on three cores, 2 of 3 failed.

**Cause:** The test was wrong. It says that it does not depend on speed, but wanted an enhanced reply at baseline's own p99. The first 5 s of its 9 go to learning a cutoff, so a calm run had only 7 to 26 such replies. On busy cores the front end [holds its plans back](bug-starved-front-end.md), as it should: 134 to 175 of the last 190 or so requests were `starved`.

**Fix:** The endpoint has a cutoff of 1 s, and the run lasts 12 s. Load, faults, seed and assertions are the same. On the same busy cores, three runs had 17, 32 and 37 enhanced replies.

**Cost:** 6 s more for that package.

**Check:** A reviewer, which is a model, agreed that the test was wrong, and found the replacement less strict: it left out the default cutoff, and a start within 9 s. So the old test stays unchanged, as `TestPairKeepsItsPromisesAtTheDefaultCutoff`, and CI runs it alone.

**What failed:** The cutoff alone left 1 to 3 enhanced replies on busy cores. A cutoff of 200 ms, with 9 s, left 0 to 4.

**Leads:** The test's three faults end before the first plan runs. With the long cutoff most requests end as `low_value` at a load of 0.15, which is not explained.

## It came back in CI

**How it showed:** `TestAnInterleavedPairWhoseClientsAreKilled` failed in CI: "the control run made [0 0] attempts". With `-race` and six spinning processes on two cores it failed at the first try.

**Cause:** The test was wrong, and the product right. A first cutoff needs a window of 5 s, and came after 4.7 to 5.8 s. The clients are killed at 6.5 s, so the control run had only the rest of second 5 for an attempt. Every earlier request was `no_cutoff`. The safe start plays no part under 200 requests/s.

**Fix:** Each of the three tests of a real pair first runs as before. Any breach fails it at once. If the run merely had no extra work to judge, it is doubled, up to about a minute, and the longest must have some. At the default cutoff, the longest is skipped if it has none and most of its requests were `starved`.
How soon work starts is now held where speed cannot matter, by `TestExtraWorkStartsSoonInThinTraffic` in `lab/sim`: the same traffic and faults, an attempt in second 5, and an enhanced reply and a record within 9 s.

**Wrong guesses:** The safe start, and the guard for a starved front end. No request of the failed run was `ramping` or `starved`.
