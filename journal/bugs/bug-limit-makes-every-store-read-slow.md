# A limit of 20% left a store's plan almost nothing

**Found by:** A tester, which is a model, as a lead: 0.5 of 140 reads a second.

**How it showed:** On real processes, with Redis, reads of 3 ms and a baseline of 40 ms, `ebb limit 20%` left 0.7 enhanced replies a second of 179. A limit of 50% left 35.

**Cause:** The limit also scales how long a read may take, here from 9.2 to 1.9 ms. That is less than a read takes at an idle store, so every read was slow and the window fell to its least.

**Fix:** The limit scales only the time beyond the quickest read of the last 3 s. With no limit nothing changes. The same run then had 23 and 72 replies a second, of 131 on a busier machine.

**Considered:** Limits on a plan or a zone work [through the price alone](bug-store-ignores-plan-and-zone-limits.md), and this one could too. But a window that meets no slow read grows past what the store could serve, and the limit would be a share of that.

**Test:** `TestALimitShortensOnlyTheWaitThatAReadMayHave`.

**Cost:** A queue that stands for 3 s counts as part of the read, so the limit then acts less on the window and only on the price. No read may take longer than with no limit.
