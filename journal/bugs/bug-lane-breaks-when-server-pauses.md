# Large calls on a lane failed when the server paused

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** With the server stopped for 15 s, all 20 calls of 4 MB failed after 10 s. Over grpc-go they were answered late.

**Cause:** Dialed connections had a `TCP_USER_TIMEOUT` of 10 s, which Linux applies to a live peer's full window too.

**Fix:** Lanes dial without it, as grpc-go does by default. Ebb's own connections keep it, since they must notice a healed link soon.

**Test:** `TestALaneSetsNoLimitOnAServersPause` in lane. It reads the socket's option, since the pause itself takes over 10 s.

**It caused** [another bug](bug-lane-stays-dead-after-cut.md).
