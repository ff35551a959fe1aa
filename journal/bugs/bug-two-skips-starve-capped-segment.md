# After a burst, a segment got an eighth of its `max_coverage`

**Found by:** A tester, which is a model. It came with [the fix for older SDKs](bug-skip-frees-old-sdk-from-max-coverage.md), which had taken it for a small cost.

**How it showed:** With a harmless burst every 50 s, 1.2% of a segment attempted a plan, where 10% may.

**Cause:** Clients drew for the segment's skip and the plan's apart, so the two multiplied.

**Fix:** What the segment passes over counts towards the plan's skip. The segment's is set before the sample is weighed, so prices allow for the same rule. The script then read 7.7%.

**Rejected on paper:** a bar that is set as if there were no skip. It binds older SDKs, but multiplies in the same way.

**Test:** `TestALullTakesNoMoreFromASegmentThatIsAlreadyUnderItsShare`.
