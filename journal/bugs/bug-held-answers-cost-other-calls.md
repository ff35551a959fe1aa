# Holding an answer could cost the caller a call

- **Found by:** testers, which are models: one by reading, and another on the real system, as `front-goaway-overtakes-held-answer`, `front-holds-use-up-streams`, `front-reset-discards-held-answer` and `front-drain-cuts-slow-http2-caller`.
- **Tests:** `TestAHoldEndsBeforeItWouldCostTheCallerAnything`, `TestAHeldAnswerTakesNoWindowFromOthersAndGivesTheBackendNoneTwice` and `TestASlowCallerGetsAllOfAnAnswerBeforeAResetOrTheEndOfADrain` in `internal/client/front`.

| How it showed, and why | Fix |
|---|---|
| A GOAWAY overtook a held answer, and some callers read nothing after one. | It ends the holds, and waits for their answers. |
| Held answers count against the backend's limit on streams, so the next call waited. | The newest hold ends when the caller has no stream left to open. |
| Held answers used up the connection's window. | Their share is given back at once. Each may hold 8 MiB. |
| The backend's reset dropped what the caller's socket had yet to deliver. | The reset waits for delivery, for 5 s at most. |
| A drain ended while a slow caller was still reading. | It waits for delivery, up to `--drain`. |

**Tried first:** ending every hold at the limit on streams. At 300 calls a second against a limit of 100, with a plan of 400 ms, no call failed either way.
That enhanced 1,815 of 15,000, and ending only the newest 10,110 (one run each).

**Not shown:** the script for the GOAWAY was not run again with its httpx, 0.28.1. httpx 0.23.3 still failed 33 and 35 of 40, since it drops an answer that it reads together with a GOAWAY.

**Cost:** a caller that runs at the backend's limit on streams gets fewer plans' answers.
