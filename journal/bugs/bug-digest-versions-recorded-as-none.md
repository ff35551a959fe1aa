# Long served versions were recorded as none

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** With two pools that stated SHA-256 digests, no row had a `served_version`.

**Cause:** A token left out a version of over 128 bytes.

**Fix:** It keeps the first 80 bytes and a hash, or the hash alone if long names leave no more room. The format is unchanged.

**Test:** `TestLongServedVersionsStayApart`.

**Left:** names of over 370 bytes together leave no room for that, or for features.
