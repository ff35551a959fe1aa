# The test of a proxy's rest raced its own burst

**Found by:** The whole suite, run beside eight spinning processes on six cores.

**How it showed:** `TestExtraWorkRestsOnceItHasKeptBaselineWaiting` gave up waiting for a withdrawal, once.

**Cause:** By reading; it did not show again. The test let the backend answer once five calls were counted. A call is counted when it opens, and judged a moment later, when it asks. If another had ended by then, the fifth found a slot and rightly brought no rest.

**Fix:** The test also waits until each call has reached the backend. No product code changed.

## It raced the burst's end too

**How it showed:** Beside spinning processes, it once gave up waiting for extra work to return.

**Cause:** The test began its calm calls before all of the burst had been answered. One that ends among them is rightly judged late, and lengthens the rest. Delaying one answer by 60 ms gives the same failure.

**Fix:** It waits for the burst's end, and passes with that delay.

**Wrong guess:** That a call can reach the backend before it is judged.
