# A limit of 20% left a store's plan almost nothing

**Found by:** A tester, which is a model, as a lead: 0.5 of 140 reads a second.

**How it showed:** On real processes, with Redis, reads of 3 ms and a baseline of 40 ms, `ebb limit 20%` left 0.7 enhanced replies a second of 179. A limit of 50% left 35.

**Cause:** A limit on all work also scaled how long a read may take, here from 9.2 to 1.9 ms. That is less than a read takes at an idle store, so every read was slow and the window fell to its least.

**Fix:** That limit works through the price alone, as those on plans and zones do. This is safe since [the leader remembers full windows](bug-small-limit-on-store-is-passed.md). The same run then had 42 and 99 replies a second, of 212.

**A wrong first try** scaled only the time beyond the quickest recent read. That gave 23 and 72 of 131. But another tester made one read in ten return at once, and 7 of 300 were left. That case now has 35 of 214.

**Tests:** `TestALimitMakesNoReadSlow`, and `TestASmallLimitHoldsOnAStoreWhoseReadsNoLongerWait` for the limit itself.

**Cost:** A limit no longer makes windows more wary of delay. They allow as much as with no limit.
