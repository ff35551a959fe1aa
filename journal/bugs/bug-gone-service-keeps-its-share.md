# A service that was gone kept its part of a pool

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** The other service had 40% of the pool, and the rest was idle.

**Cause:** Prices remember absent clients, so that they do not overshoot on their return, and the split among services went by the same demand.

**Fix:** After 10 s with no request from a client that is switched on, a service asks for no pool, cap, tokens or loans. Its own prices still remember the clients.

**Test:** `TestAServiceThatIsGoneOrSwitchedOffLeavesItsShareToOthers` in internal/control/services.

**Not shown:** If only some clients are switched off, their requests still count as demand.
