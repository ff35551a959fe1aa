# Leases lapsed when a slow leader handed over to a node nearly as slow

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** With syncs of 3 s on the leader and 1.9 s elsewhere, relays had no lease for 1.5 s.

**Cause:** An heir needs three syncs before it grants a lease, and any node that was ahead would do.

**Fix:** Probes say how long recent syncs took. A stalled leader hands over to a node that syncs in 0.5 s, or once its own stall is ten times that node's sync.

**Test:** `TestAStalledLeaderHandsOverOnlyToAMuchQuickerDisk`.

**Left:** in the second case leases may still lapse. Never handing over would be worse, since a leader whose disk hangs cannot record a stop.
