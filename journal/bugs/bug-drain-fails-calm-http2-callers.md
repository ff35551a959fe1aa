# A drain failed calls of HTTP/2 callers that make one at a time

- **Found by:** a tester, which is a model, with httpx. A check of the fix showed it with Node too.
- **How it showed:** 8 of 10 httpx callers that paused for 100 ms between calls lost one in a drain.
- **Cause:** An idle caller got the first GOAWAY at once. httpx reads nothing while idle, and fails its next call if it then finds only a GOAWAY that does not refuse it. Node fails a call that it has made but not yet written.
- **Fix:** The front waits a second for an answer to send the GOAWAY behind. It then pings an idle caller. One that replies is warned as before. One that is silent ([now for 5 s](bug-drain-fails-idle-httpx-upload-or-late-call.md)) gets both GOAWAYs together, and httpx repeats its call.

  | Calls lost, by callers | Before | One ping | Two pings | And a second's wait |
  |---|---|---|---|---|
  | httpx, pauses of up to 2 s | 24 of 40 | 1 of 60 | 0 of 150 | 0 of 110 |
  | Node, pauses of up to 0.2 s | 50 of 1,200 | | 79 of 1,200 | 0 of 1,200 |
  | Node, pauses of up to 2.5 s | 9 of 1,200 | | | 2 of 1,200 |

- **Why two pings:** httpx can read the first along with its last answer, and reply to it.
- **Tests:** `TestADrainFailsNoCallOfACallerThatReadsNothingWhileIdle` and `TestAnIdleCallerThatRepliesToThePingIsWarnedInTime` in `internal/client/front`.
- **Left:** Node still fails a call that it makes, after an idle second, in the turn of its event loop that reads the GOAWAY. No server can see that call, and a close would fail it too. It never reached the backend, so it is safe to retry. `bench/cases/drain-crosses-idle-node-call` is expected to fail.
- **Also left,** found by the next tester: Node runs an answer's continuation before it reads the GOAWAY behind it, so a call made there fails, for 10 of 10 callers, as it did before. With the GOAWAY ahead of the answer, Node lost none, and 10 of 10 httpx callers lost a call that the backend had run. No order suits both. `bench/cases/drain-fails-back-to-back-node-call` is expected to fail.
- **Cost:** An idle caller that is not gRPC moves a second later.
