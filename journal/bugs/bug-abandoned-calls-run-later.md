# After a stall, the front ran calls whose callers had left

- **Found by:** a tester, which is a model.
- **How it showed:** After a pause of 6 s the backend ran up to 73 of 135 abandoned calls of 16 KB, against 6 directly, and new calls timed out behind them.
- **Cause:** The front had a dial of its own again, which saw a caller leave only once its whole request had been read.
- **Fix:** Every dial, a tunnel's too, goes through `conduit.DialFor`, before anything else watches the caller.
- **Tests:** `TestACallerThatLeavesAFullListenQueueIsDropped` in `internal/client/front`, now also with large, chunked and upgrading requests.
