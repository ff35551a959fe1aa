# An Ebb- trailer crashed the front

- **Found by:** a tester, which is a model.
- **How it showed:** `fatal error: concurrent map read and map write`, within 14 s of such requests to a backend that answers early.
- **Cause:** The upload's goroutine merged the trailer into the call's header while the answer's goroutine read it.
- **Fix:** The header never changes. The two are merged into a copy when the request is described.
- **Tests:** `TestEbbsTrailersMayArriveWhileTheAnswerIsRead` in `internal/client/front`, under `-race`.
