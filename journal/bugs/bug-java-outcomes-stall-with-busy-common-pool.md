# With the JVM's common pool taken, Java sent one batch and hung

**Found by:** A tester, which is a model.

**How it showed:** The ledger lacked all outcomes but one, and every HTTP plan was late.

**Cause:** The JDK completes `HttpClient.sendAsync` on the common pool.

**Fix:** Both use `send`, on the client's own threads. It costs a thread for each open HTTP call.

**Tests:** `testOutcomesAreSentWhileTheCommonPoolIsTaken`.
