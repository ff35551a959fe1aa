# A client of a large relay could issue half the tokens that the docs allowed (Z6)

**Found by:** A model that listed the promises.

**Cause:** Notices of 8,192 tokens fit in a renewal. The docs counted two renewals a second, and a relay with over 1,000 clients asks for one.

**Fix:** A client renews as soon as half of that room is used. It still has one renewal outstanding at most, so a slow relay is not flooded.

**Test:** `TestAClientRenewsEarlyRatherThanRunOutOfRoomForTokens` in internal/control/peer.

**Cost:** One renewal for every 4,096 tokens.
