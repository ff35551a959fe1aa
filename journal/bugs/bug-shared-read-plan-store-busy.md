# A plan that never asks for a turn is refused beside an idle store

**Found by:** A tester, which is a model.

**How it showed:** An asyncio plan's only read was in a fill that baseline had already joined. 16 of 1,405 requests got the plan, and nearly all the rest `store_busy`. With 0.4, 1,352 of 1,585 got it. One read of the plan's own brings that back. A plan that never needs its read is refused in both releases. It costs only harvest.

**Cause:** A read that baseline waits for asks for no turn. A store's limit starts at 0.002 and grows only with quick turns, so one admitted plan's booking shuts out the rest. If its first stage is the store's, it also takes a turn that it does not use, and the rest after that lasts up to 1.5 s.

**Fix:** No rest is owed for the turn of a plan that finished with no read. After 16 such finishes, the plan is neither booked nor refused at that store, and waits behind all others for the turns that it asks for. Its first read ends that. Every read still needs a turn, and the limit's law is unchanged.

**Rejected, by reading:** Raising the limit for such turns, which would leave it untested when the plan begins to read. Counting only the plans that wait for a turn, which changes admission at every struggling store, and misses those that ask at their start. Having such a read take a turn would make baseline wait for it.

**Tests:** `TestPlansThatAskForNoTurnLeaveAnIdleStoreOpen`, which was expected to fail. Its plans now say that they finished, as clients do, and it also tries plans that ask for a turn. `TestAPlanThatBeginsToReadKeepsToTheStoresLimit` and `TestPlansThatDoNotReadLeaveTheirTurnsToThoseThatDo` guard the other side.

**Cost:** When such a plan does begin to read, those already admitted can end as `late` and not `store_busy`.

## The controller still priced it out

A tester, which is a model, ran that fix on real processes with a plan whose read is always cached. It got 5% of replies, where it had 0.3% and a plan that reads has 98%. The unused turn was charged as the plan's cost, and a limit that nothing raises is almost no supply.

A plan that finishes with no read now reports a cost of 1 µs at that store. The tester's script then had 98%, and so it did after 10 s with 3% of reads made. `TestAPlanThatFinishesWithNoReadCostsItsStoreNextToNothing` in `internal/client` shows it. An unused turn still lasts until its plan returns.
