# A caller whose CA had been taken out kept its plans at the front

- **Found by:** a tester, which is a model, while trying to break a fix.
- **How it showed:** 10 to 15 s later its open connection still got enhanced answers and tokens.
- **Cause:** The front looked only at the expiry of the caller's own certificate.
- **Fix:** It has the whole chain checked each 5 s, as other connections do (`Config.OnLapse`). The caller then gets baseline only, and is asked to reconnect.
- **Test:** `TestAConnectionEndsWhenItsPeersCAIsTakenOut` in `transport` shows the check. `TestACallerWhoseCertificateHasExpiredGetsBaselineAndIsSentAway` in `internal/client/front` shows what follows.
- **Cost:** a timer for each TLS connection.
