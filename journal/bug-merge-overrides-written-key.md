# A YAML merge overrode a written key

**Found by:** A tester, which is a model, while trying to break the fixes to the configuration.

**How it showed:** `<<` below `minors: {max_coverage: 0%}` lifted it to 90%.

**Cause:** The library lets the last entry of a map win.

**Fix:** Merges are moved first.

**Test:** `TestAWrittenKeyWinsOverAMergedOne` in internal/ops/config.
