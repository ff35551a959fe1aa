# A YAML merge overrode a written key

**Found by:** A tester, which is a model, while trying to break the fixes to the configuration.

**How it showed:** `<<` below `minors: {max_coverage: 0%}` lifted it to 90%.

**Cause:** The library lets the last entry of a map win.

**Fix:** Aliases and merges are written out before the library decodes, in the order of the text: a written key wins, and then the earlier merge.

**Tests:** `TestAWrittenKeyWinsOverAMergedOne`, `TestAMergeMayUseAnAnchorAboveIt`, `TestMergesFollowTheRulesOfYAML` and `TestBadAliasesAreRefused` in internal/ops/config.

**Tried first:** moving merges to the front of their map. A tester showed (`merge-loses-earlier-anchor`) that a merge which uses an anchor above it then no longer parsed.
Leaving such maps alone kept the bug in them, and a moved merge could also redefine an anchor too early.

**A regression:** a tester showed (`upgrade-changes-stored-merge`) that an upgrade changed the meaning of stored texts: a plan that was off came on, and a draw moved to another stage. The fix for [the order of uses](bug-alias-reorders-uses.md) did the same.
A stored text is now read as 48a21cb read it. Where a newly applied one would mean something else that way, the leader stores it with a closing comment that says so (`TestAStoredTextKeepsTheMeaningThatItWasAppliedWith`).
A field in the change was rejected: a controller that is not yet upgraded would drop it.

**Two regressions from that,** found by a tester. With and without the comment a text had one digest, so the leader ignored a file that was applied again after the upgrade, though `apply` listed the change (`applied-again-is-not-in-force`). The comment changes the digest, which the same test checks.
And `--dry-run` read the new file as a stored one, by the old rules (`dry-run-reads-old-merges`). It reads what the leader would store (`TestADryRunReadsAMergeAsApplyDoes` in cmd/ebb). So does the warning that `--config` is not the file in force.
