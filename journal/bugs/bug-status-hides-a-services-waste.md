# With services, status showed no waste while 75% was wasted

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** A dark plan of a second service did not count.

**Cause:** Services' wasted shares were weighted by their enhanced replies.

**Fix:** CPU is summed over all plans, and then divided.

**Test:** `TestWasteIsAShareOfTheCPUOfAllServices` in internal/control/services.
