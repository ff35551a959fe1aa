# After SIGTERM, Java sent no more outcomes, even at `close`

**Found by:** A tester, which is a model.

**How it showed:** A shutdown hook finished its requests and closed the client. The ledger lacked over half of 1,200 outcomes, and nothing was logged.

**Cause:** The client's own hook ran beside it, and ended the sender as soon as the queue was empty. Loggers close in a hook too.

**Fix:** The hook only hurries the sender. Last words go to the standard error.

**Tests:** `testCloseSendsWhatIsRecordedWhileTheJvmExits`.
