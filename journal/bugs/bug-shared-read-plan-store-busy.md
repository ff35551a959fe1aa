# A plan that never asks for a turn is refused beside an idle store (open)

**Found by:** A tester, which is a model.

**How it showed:** An asyncio plan's only read was in a fill that baseline had already joined. 16 of 1,405 requests got the plan, and nearly all the rest `store_busy`. With 0.4, 1,352 of 1,585 got it. One read of the plan's own brings that back. A plan that never needs its read is refused in both releases. It costs only harvest.

**Cause:** A read that baseline waits for asks for no turn. A store's limit starts at 0.002 and grows only with quick turns, so one admitted plan's booking shuts out the rest.

**Not tried:** Counting only the plans that wait for a turn while the limit is below 1. It changes admission at every struggling store, and needs the store scenarios run again. Having such a read take a turn would make baseline wait for it.

**Test:** `TestPlansThatAskForNoTurnLeaveAnIdleStoreOpen` is expected to fail.
