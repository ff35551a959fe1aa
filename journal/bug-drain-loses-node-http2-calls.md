# A drain's GOAWAY failed calls of Node's HTTP/2 client

- **Found by:** a tester, which is a model.
- **How it showed:** With 32 calls in flight on one session, 9 of 15 drains lost calls to `NGHTTP2_REFUSED_STREAM`.
- **Cause:** At any GOAWAY, nghttp2 refuses the streams that it has yet to write, and Node does not repeat them. The front sent one at once, to a busy connection.
- **Fix:** A caller that is not gRPC gets it when it has no call open, right behind its last answer. One that stays busy gets it after 10 s, or half of `--drain`. A service that drains beside its front has stopped by then. 15 drains then lost none of 52,459 calls.
- **Test:** `TestADrainSendsABusyCallerAwayAtItsFirstLullOrAtLast` in `internal/client/front`.
- **Left:** Such a caller can still lose calls to the late GOAWAY, or make one that crosses an early one, as with any server that stops. HTTP/2 has no other way to end a connection, and a reset would lose all of its calls. No test shows this, since the loss is inside the caller's library.
- **Cost:** a busy caller moves up to 10 s later.
