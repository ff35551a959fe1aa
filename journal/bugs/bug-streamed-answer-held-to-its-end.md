# The front held a finished plan's answer until baseline's stream ended

- **Found by:** a tester, which is a model.
- **How it showed:** With `Ebb-Timeout: 500ms` and a baseline that streamed lines of JSON for 2 s, 9 of 12 callers timed out with no byte.
- **Cause:** The front judged baseline by its head, decided to replace it, and then read the rest with no bound. HTTP/1 and HTTP/2 both did.
- **Fix:** Only a whole success that is in hand is replaced. The state in which an answer was being discarded is gone. `Do` asks a `client.Veto` before it serves a plan, and the front uses what is left of the hold to wait for baseline's end. An answer that has not ended by then is passed on. Over HTTP/2 the backend is given window in advance, which the caller's later updates repay.
- **Test:** `TestAnAnswerThatIsStillArrivingAtTheCutoffIsPassedOn`, `TestASlowOrLargeAnswerIsReplacedUpToTheLimit` in `internal/client/front`.
- **Considered, not built:** a fixed 5 ms for the end. A server that writes head and body apart can take 40 ms under Nagle's algorithm, and would lose every plan. Waiting inside baseline's function until the cutoff would feed the cutoff its own value, and would give tokens to held-out streams only, which biases value. With the veto, both arms are measured alike.
- **Cost:** on a route, a stream's start waits 5 ms with no plan. A baseline that breaks off after its head, or is over 8 MiB, is not replaced. On one core of a busy machine, in three runs each, the front added 53 to 77 µs over HTTP/1 before and 49 to 82 after, and over gRPC 70 to 97 before and 71 to 118 after: `taskset -c 8 go test ./cmd/ebb -run '^$' -bench FrontOverhead -benchtime 4000x`.
