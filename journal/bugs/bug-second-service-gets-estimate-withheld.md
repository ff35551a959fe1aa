# Another service's silence got an estimate withheld

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** A plan with every outcome recorded was said to have missing ones, and its loss of 20 was kept.

**Cause:** Missing outcomes were counted by segment.

**Fix:** A cell goes by its own requests. The segment's decide only while its own are few and look like events. Reports derive this from the sums that they have, so stored tallies are unchanged.

**Test:** `TestAnotherServicesSilenceWithholdsNoEstimate`.

**A wrong first try:** counting a row's negative outcomes as one, which withheld bell-shaped outcomes. Their share now comes from the segment.

**Left:** the sticky holdout is still pooled, since its tokens name no service. A token has room for one more name. But a row of the ledger has no spare flag, and a node of 0.4 takes a block with another column for corrupt. So the name needs new formats for blocks and for kept tallies, which a group may write only once all its members read them, and that was not built.
Hiding the name in the token's source or user would need no format, but would make ids collide or change who counts as one user. `TestTheStickyHoldoutIsOneServices` is expected to fail.
