# TLS parted a GOAWAY from the answer ahead of it

- **Found by:** a tester, which is a model, while trying to break a fix.
- **How it showed:** In a drain, httpx callers with answers of 16,332 to 16,352 bytes failed their next call.
- **Cause:** Python reads one record at a time, so it was the next call that found the GOAWAY.
- **Fix:** The answer's last byte and the GOAWAY get a write of their own.
- **Test:** `TestAGoAwayIsWrittenWithTheLastByteOfTheAnswer` and `TestUnderTLSAGoAwayIsInTheRecordThatEndsTheAnswer` in `internal/client/front`.
- **Cost:** One more write for each connection in a drain.
