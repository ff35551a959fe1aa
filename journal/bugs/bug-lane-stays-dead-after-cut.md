# A lane stayed dead for 47 s after a cut had healed

**Found by:** A tester, which is a model, while trying to break the fix that caused it.

**How it showed:** After a cut of 60 s, every call failed until TCP's next retransmission.

**Cause:** The fix for `lane-breaks-when-server-pauses` took away the limit on unacknowledged data.

**Fix:** A lane's connection is closed once it has been retransmitting for 10 s with no acknowledgement of any kind. A paused server's kernel goes on acknowledging.

**Test:** `TestAPatientConnectionEndsWhenItsPeersHostFallsSilent` in transport.
