# A drain never sent away a caller that had come back

- **Found by:** a tester, which is a model. 48a21cb has it too.
- **How it showed:** Two fronts stood behind a balancer that polls `/readyz`. Callers that one sent away at SIGTERM reconnected to it before the balancer knew. Each lost its request in hand at `--drain`.
- **Cause:** Only connections older than the drain were asked to leave, since a sidecar's caller can only come back.
- **Fix:** A connection made during a drain is asked too, after 20 s or half of the time left. So a caller is asked again however late its balancer learns. If requests stop first, such HTTP/2 callers are asked then, once, so that their connections do not close unannounced.
  With `--drain` of 8, 20 and 60 s, the tester's script lost none of 4,639, 7,151 and 10,928 requests, and the front exited after 8, 15 and 24 s.
- **Rejected, by reasoning:** Asking after a second. Beside a sidecar, the whole pool would reconnect to the backend each second, and [any GOAWAY can cost Node or httpx a call](bug-drain-loses-node-http2-calls.md).
- **Tests:** `TestADrainSendsAwayACallerThatCameDuringIt` and `TestAQuietDrainSendsAwayAnIdleCallerThatCameDuringIt` in `internal/client/front`.
- **Cost:** A service that calls its sidecar for over 20 s of a drain reconnects more than once, and Node can lose a call each time. A drain takes 3 s longer if an HTTP/2 caller that came during it is still connected at its end.
