# The proxy widens the moment in which a call crosses its backend's idle close (open)

- **Found by:** a developer, which is a model, in looking for why [the held call's case](bug-held-call-outlives-keep-alive.md) twice lost 1 of 128 calls on a busy machine.
- **How it showed:** A call on a kept HTTP/1 connection ends in `RemoteDisconnected` if it is sent just as uvicorn closes that connection for being idle.
- **Cause:** That race is there without Ebb, but Ebb adds to it in two ways. The call and the close both wait whenever the proxy is not running, so they cross for that much longer.
  And a hold delays a caller that waits for the held one. In that case it spreads rests of 4 s up to 6 s, on both sides of the timeout of 5 s.
- **Test:** `TestACallSurvivesAnIdleCloseThatTheProxyHasYetToPassOn` in `cmd/ebb` is expected to fail.

Forty callers rested for 0.96 to 1.04 s before uvicorn with a keep-alive of 1 s, on four crowded cores, with no extra work. Pauses took 30 ms, about every 180 ms. Each row is one run.

| Path | Paused | Failed |
|---|---|---|
| Direct | Nothing | 38 of 1,427 |
| Through the proxy | Nothing | 52 of 1,435 |
| Direct | The backend | 114 of 1,365 |
| Through the proxy | The backend | 129 of 1,344 |
| Through the proxy | The proxy | 120 of 1,368 |

The case itself, with each rest logged and 16 to 30 copies at once on four cores:

| Runs | Calls | Rests within 30 ms of 5 s | Failed |
|---|---|---|---|
| 57 as it is | 7,296 | 13 | 0 |
| 17 with the proxy paused for 100 ms about every 700 ms | 2,176 | 6 | 7 |
| 5 with no extra work | 640 | 1 | 0 |
| 5 with no extra work and no proxy | 640 | 0 | 0 |

The seven failed together, after rests of 4.966 to 4.983 s, in a run where the proxy was paused. Directly they would probably have been in time.
On the most crowded cores the case's own quick calls took most rests past 4.5 s, with no proxy too.
The two runs that first failed logged no rests, so this cause fits them and is not proved for them.

No fix was built. These were rejected by reasoning:

| Design | Why not |
|---|---|
| Send the call again on a new connection | A close does not prove that the backend has not run it. |
| Connect again if the backend had closed before any of the call was passed on | It is sound, would mend the test, and is the next thing to try. But both directions must agree to swap a socket, beside drains, half-closes and a 408 that is yet to be read, on the path of every baseline call. It leaves the direct race, so the case could still fail. |
| Close idle connections before the backend does | uvicorn does not state its timeout, and a call can cross that close too. |
