# Clients never tried a fourth relay

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** With a cell's first three relays cut off from the controllers, none of 1,670 replies was enhanced, though two more relays served.

**Cause:** A client dialed no further once three had sent it elsewhere.

**Fix:** It dials further while a closed dispatcher turns its orders down, and lets go of those that are closed too. An order shows that the client has a lease, so some relay has one. 1,381 of 1,502 replies were then enhanced.

**Test:** `TestAClientLooksPastThreeClosedRelaysOnlyForOrdersThatTheyTurnDown` in internal/client/place.

**Not built:** With no limit at all, every client would connect to every relay whenever the controllers are down.
