# The manual said that the front keeps a lapsed caller's connection

- **Found by:** a tester, which is a model.
- **How it showed:** 5 s after a CA was removed, the front sent its callers away, and those with the old certificate could not come back.
- **Cause:** The manual was wrong. [Sending them away](bug-front-trusts-removed-ca.md) is a security fix.
- **Fix:** docs/security.md says what each sidecar does.
- **Tests:** `TestACallerWhoseCertificateHasExpiredGetsBaselineAndIsSentAway` in `internal/client/front`.
