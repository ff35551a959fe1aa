# A drain's GOAWAY failed calls of Node's HTTP/2 client

- **Found by:** a tester, which is a model.
- **How it showed:** With 32 calls in flight on one session, 9 of 15 drains lost calls to `NGHTTP2_REFUSED_STREAM`.
- **Cause:** At any GOAWAY, nghttp2 refuses the streams that it has yet to write, and Node does not repeat them. The front sent one at once, to a busy connection.
- **Fix:** A caller that is not gRPC gets it when it has no call open, right behind its last answer. One that stays busy gets it after 10 s, or half of `--drain`. A service that drains beside its front has stopped by then. 15 drains then lost none of 52,459 calls.
- **That did not hold on a busy machine:** With three runs on three cores, 32 of 45 drains lost calls. A caller that is short of CPU has all its answers and has yet to write its next calls, which looks like a lull.
  So for those 10 s, a caller that has had two calls open within a second has no lull. It gets the GOAWAY at its first one after that, or after 15 s. The same runs then lost none in 45 drains.
- **Tests:** `TestADrainSendsABusyCallerAwayAtItsFirstLullOrAtLast` and `TestADrainTakesNoGapBetweenOverlappingCallsForALull` in `internal/client/front`.
- **Left:** A caller that is still busy then can lose calls, and any can make one that crosses its GOAWAY. `bench/cases/drain-loses-busy-http2-calls` is expected to fail.
  HTTP/2 has no other way to end a connection, and a reset would lose all of its calls. Node's own server does no better (25 drains each, side by side on three cores):

  | Who ends the connection | Drains that lost calls |
  |---|---|
  | Node's server, with one GOAWAY | 15 |
  | Node's server, with one that refuses nothing and a final one 250 ms later | 16 |
  | The front, whose first refuses nothing too | 16 and 18 |

- **Rejected, by reasoning:** A stream limit of 0 first, under which nghttp2 queues calls and refuses more. Keeping answers back until the caller is blocked, which slows baseline and does not stop a caller whose calls are independent.
- **Cost:** a busy caller moves up to 15 s later.
