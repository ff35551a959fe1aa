# The manual said that the front keeps a lapsed caller's connection

- **Found by:** a tester, which is a model.
- **How it showed:** 5 s after a CA was removed, the front sent its callers away, and those with the old certificate could not come back.
- **Cause:** The manual was wrong. [Sending them away](bug-front-trusts-removed-ca.md) is a security fix.
- **Fix:** docs/security.md says what each sidecar does.
- **Tests:** `TestACallerWhoseCertificateHasExpiredGetsBaselineAndIsSentAway` in `internal/client/front`.

Neither sidecar fails a call that is in progress when its caller's certificate expires: `TestACallInProgressOutlastsItsCallersCertificate` shows that over HTTP/1 and HTTP/2, with Go's client.
The front never closes such a connection under a call, so its GOAWAY has no deadline to meet. It is the GOAWAY of a drain, so by reading it [can fail calls of Node and httpx](bug-drain-loses-node-http2-calls.md) in the same ways.
