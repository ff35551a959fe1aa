# With over 16 plans, the proxy learned no capacity

- **Found by:** a tester, which is a model.
- **How it showed:** 40 plans shared a server that runs one batch at a time. Under `ebb limit 20%` it was 97% busy, and shown as 32 cores.
- **Cause:** A history with over 16 kinds of call was not fitted, so each slot counted as a worker.
- **Fix:** So many kinds share one cost for each unit. The server was then 18% busy.
- **Tests:** `TestAServerThatManyPlansShareIsLearned` in `internal/host/capacity`, and `TestAServerWithOneWorkerThatManyPlansShareIsNotCountedByItsSlots` in `gate`.
- **Cost:** Within one batch, time is then divided by size and not by plan.
