# Peers never left a relay that was not listed

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** Peers stayed on a relay that had been taken out of the DNS name. As `dns-peers-never-respread`, all piled onto one relay after a failed first lookup.

**Cause:** `Relist` gave an unlisted relay the place 0, which means at home.

**Fix:** Its place is -1.

**Test:** `TestARelayThatIsNotListedIsLeftWithinAMinute` in internal/control/renew.
