# A handler's error with the code OK became an empty answer

**Found by:** Two testers, which are models, at 48a21cb: as `error-with-code-ok` and as `handler-error-becomes-success`.

**How it showed:** An error whose `GRPCStatus` had no code set was served as an empty enhanced reply, and was a success on a lane.

**Cause:** `lanewire.Failure` copied the code, and a reply with the code 0 is a success.

**Fix:** `Failure` turns OK into `Internal`, the code that grpc-go's caller gets, and keeps the text. Every error of a gate, a lane or their interceptors passes through it.

**Test:** `TestExtraWorkThroughADispatcher`, "a handler cannot pass off a call that failed".
