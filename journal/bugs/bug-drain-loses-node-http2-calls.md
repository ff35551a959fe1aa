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

## Warning Node ahead of its answers

**This was built and undone.** The code is `bench/patches/warn-node-ahead.patch`. A tester, which is a model, found that undici, the library behind Node's `fetch`, states the same settings as `node:http2` and fails its open calls at any GOAWAY. With this design, 24 of 24 of its connections lost a call that the backend had run, against none before. That is worse than losing calls that were never sent. What follows describes the design as it was.

Node makes calls as it reads answers, so behind an answer is its worst moment, and it is httpx's only good one. The two are now told apart: Python's h2 and the JDK state a frame size in their first settings, and Node does not.
A caller that states none is warned while it has a call open. Its answers are kept back until it has replied to three pings, 5 ms apart, with no new call. The GOAWAY then goes first. If it is idle, it has 5 s to make that call.

| Case in `bench/cases` | Before | After |
|---|---|---|
| `drain-fails-back-to-back-node-call` | Failed in 3 of 3 runs | No call lost in 3 |
| `drain-crosses-idle-node-call` | Failed in 3 of 3 runs | No call lost in 3 |
| `drain-loses-busy-http2-calls` | 16 to 18 of 25 drains lost calls | 0 of 50, with 259,435 calls |

- **Tests:** `TestNodeIsWarnedAheadOfItsAnswersOnceItHasStoppedCalling` and `TestAnIdleNodeIsNotWarnedWhileItMayStillCall` in `internal/client/front`.
- **Cost:** Once in a drain, such a caller's answers wait about 12 ms, or twelve round trips and 250 ms at most if it keeps calling. An idle one moves 5 s later.
- **Left:** A call that a timer makes in the turn that reads the GOAWAY. Nothing on the wire foretells it, and it never reaches the backend. `TestNodeIsNeverWarnedWhileItIsCalling` is expected to fail.
  An httpx caller that has a call open at every moment for 15 s fails those calls, as at any server's GOAWAY. Node with `maxFrameSize` set is taken for httpx.
