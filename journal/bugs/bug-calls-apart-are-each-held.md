# Calls with other work between them were each held in full

**Found by:** A tester, which is a model, in a fix for 0.5.

**How it showed:** A request made three calls for one user, each under its own timeout and 25 ms after the last. Its p99 rose by 14 to 23%.

**Cause:** [Calls were linked](bug-holds-add-up-across-calls.md) by their user only within 20 ms.

**Fix:** Within 100 ms. A name that many share is then linked more often by chance, so its calls are counted anew only after 5 s.

**Test:** `TestAUsersCallsAreLinkedAcrossOtherWork` in internal/client/room.

**What remains:** Calls that are further apart, and share neither a context nor a `Start`. Nothing tells those from a user's separate requests.
