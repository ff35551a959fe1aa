# A gRPC plan's model got another user agent and authority

- **Found by:** a tester, which is a model.
- **How it showed:** Baseline's model got `tv-app/2` and the caller's host. The plan's got `grpc-go` and its own address.
- **Cause:** The front did not pass them on, and grpc-go, with which the proxy called, always states its own user agent.
- **Fix:** The front sends both with the call (`lanewire.OnBehalf`), and the proxy frames unary calls itself over net/http (`internal/wire/grpchttp`). A gate of 0.4 ignores the user agent, as before.
  A seeded comparison of the two calls then found a lost `?` with no query, and `application/grpc` turned into `application/grpc+proto`. Both are fixed. `TE` and `grpc-accept-encoding` differ too, and describe one hop.
- **What failed:** A bare `http.ClientConn` did not repeat streams that the server had refused. `http.Transport` does.
- **Tests:** `TestAPlansCallThroughAFrontAndAProxyIsBaselines` in `cmd/ebb`, and `TestACallEndsAsItDoesWithGRPCsOwnClient` in `internal/wire/grpchttp`.
