# A YAML merge overrode a written key

**Found by:** A tester, which is a model, while trying to break the fixes to the configuration.

**How it showed:** `<<` below `minors: {max_coverage: 0%}` lifted it to 90%.

**Cause:** The library lets the last entry of a map win.

**Fix:** Aliases and merges are written out before the library decodes, in the order of the text: a written key wins, and then the earlier merge.

**Tests:** `TestAWrittenKeyWinsOverAMergedOne`, `TestAMergeMayUseAnAnchorAboveIt`, `TestMergesFollowTheRulesOfYAML` and `TestBadAliasesAreRefused` in internal/ops/config.

**Tried first:** moving merges to the front of their map. A tester showed (`merge-loses-earlier-anchor`) that a merge which uses an anchor above it then no longer parsed.
Leaving such maps alone kept the bug in them, and a moved merge could also redefine an anchor too early.
