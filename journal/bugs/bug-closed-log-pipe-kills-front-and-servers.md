# A log's reader that ended took the front and the servers with it

**Found by:** A tester, which is a model.

**How it showed:** Each process wrote its log into a pipe, whose reader had ended. One server was killed. The other two died as they logged the election, and so did the front: 399 of 420 baseline requests failed.

**Cause:** Go ends a process that writes to a broken standard error, unless it ignores `SIGPIPE`. The fix for a log that hangs had considered only a full pipe.

**Fix:** `server`, `proxy`, `front` and `up` ignore the signal, and lose the lines. No request failed. Other commands keep it, so that `ebb status | head` ends quietly.
The SDK and the gate log through their program's logger, and leave its signals alone.

**Test:** `TestAServerOutlivesTheReaderOfItsLog`.
