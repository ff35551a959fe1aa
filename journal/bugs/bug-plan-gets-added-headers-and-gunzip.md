# The plan's server got headers that the caller never sent

- **Found by:** a tester, which is a model.
- **How it showed:** It saw `Accept-Encoding: gzip` and Go's `User-Agent`. The front unzipped its answer, so `Content-Digest` was wrong in 36 of 36.
- **Cause:** The front sent through `ebbhttp.Stage`, which acts as a Go client.
- **Fix:** The front sets both headers to nil if the caller sent none, and `Stage` then adds and undoes nothing. A request's trailers and an application's `grpc-` keys reach the plan too. gRPC's `user-agent` cannot, since grpc-go always writes its own.
- **Test:** `TestAPlanGetsOnlyWhatTheCallerSent` in `internal/client/front`.
- **Cost:** a plan's answer crosses the relay uncompressed unless the caller asked for gzip.
