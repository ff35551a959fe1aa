# The front threw away the rest of an upload that had been accepted

- **Found by:** a tester, which is a model.
- **How it showed:** A backend answered 202 and then read. All 20 bodies of 2 MB arrived cut short once their callers had closed.
- **Cause:** `conduit.Release` closes with a reset, which discards what is still in the socket. The last piece also had only 250 ms after a chunked or closing answer.
- **Fix:** `Release` resets only when all has been acknowledged, and otherwise closes normally. The last piece has no time limit.
- **Tests:** `TestAnUploadThatWasAnsweredEarlyArrivesWholeAfterItsCallerHasLeft` in `internal/client/front`.
- **Left:** Only Linux tells what is unacknowledged.
