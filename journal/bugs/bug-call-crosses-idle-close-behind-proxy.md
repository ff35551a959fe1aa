# The proxy widened the moment in which a call crosses its backend's idle close

- **Found by:** a developer, which is a model, in looking for why [the held call's case](bug-held-call-outlives-keep-alive.md) twice lost 1 of 128 calls on a busy machine.
- **How it showed:** A call on a kept HTTP/1 connection ends in `RemoteDisconnected` if it is sent just as uvicorn closes that connection for being idle.
- **Cause:** That race is there without Ebb, but Ebb added to it in two ways. The call and the close both waited whenever the proxy was not running, so they crossed for that much longer.
  And a hold delays a caller that waits for the held one. In that case it spreads rests of 4 s up to 6 s, on both sides of the timeout of 5 s.
- **Tests:** `TestACallSurvivesAnIdleCloseThatTheProxyHasYetToPassOn` in `cmd/ebb`. In `internal/host/conduit`, `TestACallThatMeetsAnIdleCloseInTheConduitIsSentOnceOnANewConnection`, `TestACallThatIsYetToBeReadIsFoundBehindAnIdleClose`,
  `TestOnlyAnIdleConnectionThatBothEndsKeepIsReplaced` and `TestAnIdleCloseThatMeetsNoCallIsPassedOn`.

Before the fix, forty callers rested for 0.96 to 1.04 s before uvicorn with a keep-alive of 1 s, on four crowded cores, with no extra work. Pauses took 30 ms, about every 180 ms. Each row is one run.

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

## The fix

If the backend has closed before any of a call was passed on, the proxy connects again (`internal/host/conduit/rest.go`). Every earlier call must have a whole answer, and both ends must have spoken HTTP/1.1 with no `close`.
A 408 that is yet to be passed on is dropped with the old connection.

A proxy that goes on after a pause may read the close first. So before it passes one on, it interrupts its read of the caller, which then looks for bytes in its own hands and in the kernel's.
No socket is swapped: the pair ends, and a new one starts with the bytes that were read.

`bench/cases/call-crosses-idle-close` pauses the proxy for half of the time. These ran side by side on three crowded cores, and no call was run twice.

| Path | Failed |
|---|---|
| Through the proxy, before | 87 of 1,157 |
| Through the proxy, after | 7 of 1,156, and 7 of 1,155 |
| Direct | 3 of 1,177 |

- **Cost:** One `getsockopt` for each call on a kept connection.
- **Left:** A call can still cross a close that is on its way, on either hop, as it can directly. A hold can move a caller's next call into that moment, as any delay can. HTTP/2, HTTP/1.0 and a connection's first call get no new connection.

These were rejected by reasoning:

| Design | Why not |
|---|---|
| Send the call again on a new connection | A close does not prove that the backend has not run it. |
| Keep the close from the caller for a moment, or for good | A pause at the end of that moment is the same race, and [callers that are never closed pile up](bug-idle-callers-never-closed.md). |
| Close idle connections before the backend does | uvicorn does not state its timeout, and a call can cross that close too. |
