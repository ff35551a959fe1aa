# Under TLS, Tomcat refused every HTTP/2 request

- **Found by:** a tester, which is a model.
- **How it showed:** 10 of 10 requests through either sidecar were reset.
- **Cause:** `:scheme: https` was passed onto a plain connection.
- **Fix:** Both sidecars state `http` once they have taken TLS off, which is what a backend sees over HTTP/1.
- **Tests:** `TestBehindEitherSidecarsTLSTheSchemeIsThatOfTheBackendsConnection` in `internal/client/front`.
- **Cost:** The proxy writes such callers' headers anew, with no compression table. That was not timed. A backend that builds links from the scheme needs `X-Forwarded-Proto`.
