# The test of interleaved runs measured the safe start

**Found by:** A full run of `.ci/run`.

**How it showed:** From 1390e66 on, an interleaved run attempted 0.412 against 0.458, where nine tenths are asked.

**Wrong guess:** that the new skip of plans cost attempts. Turning it off made that seed pass. But over 24 other seeds the test failed 5 times with it and 4 times without, and the means were no lower with it.

**Cause:** The test measured from 12 s to 30 s. By chance the safe start holds some runs back for that long, in either arm.

**Fix:** It measures 18 s after a warm-up of 120 s, with the same seed and limit. All 25 seeds then reach 0.94. In one, the ordinary run was still held at 0.115, so the test now asks that run for 0.4 too.

**Test:** `TestAnInterleavedRunAttemptsAsMuchInItsOnSeconds`.
