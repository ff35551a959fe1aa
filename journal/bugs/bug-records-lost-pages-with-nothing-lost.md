# `EbbRecordsLost` paged after an outage in which nothing was lost

**Found by:** A tester, which is a model.

**How it showed:** The agent counted over 1,000 as dropped, and all 9,068 arrived.

**Cause:** Each record of a batch that timed out was counted, though its sender repeats it.

**Fix:** The agent's records count only if they are refused for good. A Go caller's repeats still count, since the SDK cannot know of them.

**Tests:** `TestAnOutcomeThatItsSenderRepeatsIsNotCountedAsDropped`.
