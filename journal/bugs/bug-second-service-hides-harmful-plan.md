# Another service's larger outcomes hid a plan's harm

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** A plan that lost two thirds of its clicks still served 84% after 110 s.

**Cause:** Clicks were measured against the segment's curve, a mean of seconds and clicks.

**Fix:** Each cell keeps a curve of its own too, and goes by it while its mean or range is far from the segment's. That covers two endpoints as well.

**Test:** `TestAnotherServicesLargerOutcomesHideNoHarm`.

**Not chosen:** always using the cell's curve. It has far fewer untreated requests.

**Cost:** about 550 bytes a cell, and a second curve's work for each record.
