# A client and a gate kept their roles after their certificates expired

- **Found by:** a tester, which is a model.
- **How it showed:** 70 s after expiry both held leases, and most replies were enhanced.
- **Cause:** The chain was checked only in the handshake.
- **Fix:** Both ends of every connection look again each 5 s, and close it if the peer's chain has expired or its CA has gone. Connections that carry baseline are spared. The front gives an expired caller no plans, and asks it to reconnect.
- **Test:** `TestAConnectionEndsWithItsPeersCertificateUnlessItCarriesBaseline`, `TestAConnectionEndsWhenItsPeersCAIsTakenOut` in `transport`. `TestACallerWhoseCertificateHasExpiredGetsBaselineAndIsSentAway` in `internal/client/front`.
- **Cost:** a connection that is older than a renewal is made anew when the old certificate expires, and loses the extra work or the call that is on it.
