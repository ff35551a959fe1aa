# Late window updates made Tomcat end the connection

- **Found by:** a tester, which is a model.
- **How it showed:** Tomcat sent GOAWAY with "Stream has been closed for some time", and up to 240 calls failed in 35 s.
- **Cause:** The caller's window updates and resets for a held or replaced answer went on to a backend that had closed the stream long before.
- **Fix:** They go on only while the backend still has the stream.
- **Tests:** `TestNoFrameReachesAStreamThatTheBackendClosedBeforeAHold` in `internal/client/front`.
