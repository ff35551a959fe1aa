# With over 128 segments, a restart brought a harmful plan back

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** In 6 of 12 segments, for good.

**Cause:** A new leader gave the 128 places afresh. The other segments were decided together, where the harm was averaged away.

**Fix:** Places are restored from the saved terms. A segment with a withdrawal has terms of its own even with no place or no traffic, for up to 256 more segments.

**Test:** `TestSegmentsKeepTheirPlacesThroughAFailover` and `TestOnlyEvidenceOfAGainEndsAWithdrawal` in internal/control/policy.

**Still open:** a segment that never had a place, and is not listed, is judged only with the others like it. `TestHarmInASegmentWithNoTermsOfItsOwnIsSeen` is expected to fail.
Records name their own segment, so each could have a cell. That was not built: callers choose those names, and one that passes user ids would fill [the cells that all services share](bug-other-services-erase-evidence-of-harm.md).
