# A YAML merge overrode a written key

**Found by:** A tester, which is a model, while trying to break the fixes to the configuration.

**How it showed:** `<<` below `minors: {max_coverage: 0%}` lifted it to 90%.

**Cause:** The library lets the last entry of a map win.

**Fix:** Merges are moved first.

**Test:** `TestAWrittenKeyWinsOverAMergedOne` in internal/ops/config.

A tester then showed (`merge-loses-earlier-anchor`) that a merge which uses an anchor above it no longer parsed. Such a map is left as it is (`TestAMergeMayUseAnAnchorAboveIt`), so there a merged key still wins.
