# Over gRPC-Web, errors passed for successes

- **Found by:** a tester, which is a model.
- **How it showed:** A plan's `grpc-status: 8` was served in place of baseline's success in 44 of 50 calls, and a plan covered for baseline's refusal in 40 of 50.
- **Cause:** Only the HTTP status was read, and gRPC-Web's errors have the status 200.
- **Fix:** One rule judges both models' answers, over both versions of HTTP. Any `grpc-status` but 0, in the head or the trailer, is a failure. gRPC-Web and Connect's streams put their status in the body, so they get no plan, and `Ebb-Error` says why. The proxy therefore never counts their errors as work.
- **Test:** `TestWhatMustStayBaseline` in `internal/client/front`.
- **Cost:** those two protocols, which the docs never listed, get baseline only.
