# Another service's silence got an estimate withheld

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** A plan with every outcome recorded was said to have missing ones, and its loss of 20 was kept.

**Cause:** Missing outcomes were counted by segment.

**Fix:** A cell goes by its own requests. The segment's decide only while its own are few and look like events. Reports derive this from the sums that they have, so stored tallies are unchanged.

**Test:** `TestAnotherServicesSilenceWithholdsNoEstimate`.

**A wrong first try:** counting a row's negative outcomes as one, which withheld bell-shaped outcomes. Their share now comes from the segment.

**Left:** the sticky holdout is still pooled, since its tokens name no service. `TestTheStickyHoldoutIsOneServices` is expected to fail.
