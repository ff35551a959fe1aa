# A caller that was busy at SIGTERM and then rested got no GOAWAY

**Found by:** A tester, which is a model. d4abd40 caused it.

**How it showed:** An HTTP/2 caller had two calls open just before a drain, and then rested. The front exited after 3 s of quiet and closed the connection unannounced: 11 of 11 callers had no GOAWAY, and 8 calls failed.

**Cause:** The front looked at a caller only when a stream ended, and after 10 and 15 s. A caller stops being busy by doing nothing, which is no event.

**Fix:** A timer has the front look again when the caller stops being busy. The first fix looked four times a second.

**Test:** `TestADrainSendsAwayABusyCallerThatRests` in `internal/client/front`, and `bench/cases/drain-forgets-caller-that-was-busy`.

**Cost:** One timer for each HTTP/2 connection in a drain.
