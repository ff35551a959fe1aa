# Peers stayed up to a minute on a relay that could not reach the new leader

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** After 36 s with no leader, half of the clients had no lease for another 28 s.

**Cause:** The wait between moves doubled up to a minute, and only a healthy lease reset it.

**Fix:** The doubling is deleted. A peer with no lease moves every 2 to 6 s.

**Test:** `TestAPeerKeepsLookingForALeaseThroughALongOutage` in internal/control/renew.

**Cost:** through a long loss of the controllers, each peer connects anew about every 4 s, where it did so once a minute.
