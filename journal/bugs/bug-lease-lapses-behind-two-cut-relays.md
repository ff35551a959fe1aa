# Leases lapsed when two relays of three were cut from the controllers (K39)

**Found by:** A model, in [the independent check](../independent-check.md).

**How it showed:** Clients had no lease for up to 1.2 s, though one relay was sound. Since peers [stay 2 to 6 s](bug-peers-wait-on-leaderless-relay.md) at each relay, it could be 4 s.

**Cause:** A peer leaves its relay with 2.2 s of lease left, and then stayed longer than that at the next, even if it was no better.

**Fix:** With three relays or more, it leaves that second one after 1 s.

**Test:** `TestAPeerFindsTheOneRelayOfThreeThatHasALeaderBeforeItsLeaseEnds` in internal/control/renew.

**Cost:** When the controllers are lost, each peer connects once more, about a second after the first time. A lease can still lapse behind three cut relays in a row, which costs only harvest.
