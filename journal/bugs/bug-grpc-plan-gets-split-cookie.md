# A gRPC plan got its caller's cookie in pieces

- **Found by:** a tester, which is a model, while trying to break [the fix that caused it](bug-grpc-plan-lacks-callers-user-agent.md).
- **How it showed:** With `cookie: session=alice; lang=de`, 50 of 50 enhanced answers were computed from `lang=de` alone.
- **Cause:** That fix had the proxy call through net/http, whose HTTP/2 splits cookies. gRPC servers do not join them. The comparison of the two calls sent no cookie over gRPC.
- **Fix:** The proxy calls through grpc-go again, and only the user agent is replaced.
- **Tests:** `TestAPlansCallThroughAFrontAndAProxyIsBaselines` in `cmd/ebb`, which now sends such a cookie.
