# A burst of long junk tokens held up sound outcomes

**Found by:** A tester, which is a model.

**How it showed:** After 400 tokens of 2,000 accented letters, none of 200 sound outcomes had arrived in 15 s.

**Cause:** Escaped, their batch was over 4 MiB. It got 413, and was sent again whole.

**Fix:** Both clients halve a batch until it fits.

**Tests:** `test_junk_keeps_out_no_sound_outcome` and `testLongJunkTokensAreSentInPostsThatAServerTakes`.
