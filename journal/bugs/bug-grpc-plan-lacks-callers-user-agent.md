# A gRPC plan's model got another user agent and authority

- **Found by:** a tester, which is a model.
- **How it showed:** Baseline's model got `tv-app/2` and the caller's host. The plan's got `grpc-go` and its own address.
- **Cause:** The front did not pass them on, and grpc-go, with which the proxy called, always states its own user agent.
- **Fix:** The front sends both with the call (`lanewire.OnBehalf`), and the proxy puts the user agent in the place of grpc-go's on the way out (`conduit.Edited`). A gate of 0.4 ignores the user agent, as before.
  A seeded comparison of the two calls then found a lost `?` with no query, and `application/grpc` turned into `application/grpc+proto`. Both are fixed. `TE` and `grpc-accept-encoding` differ too, and describe one hop.
- **What failed:** Calling through net/http in place of grpc-go, which [splits cookies](bug-grpc-plan-gets-split-cookie.md).
- **Cost:** The proxy's gRPC calls pass through one more goroutine. That was not timed.
- **Tests:** `TestAPlansCallThroughAFrontAndAProxyIsBaselines` in `cmd/ebb`.
