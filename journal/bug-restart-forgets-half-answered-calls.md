# A proxy's restart forgets hung calls that had begun to answer (open)

**Found by** a tester, which is a model, while trying to break a fix.

**How it shows.** Two calls hang after their first byte, and the proxy is restarted. It sends two more, and all of baseline times out.

**Cause.** `brief.Close` resets a connection that has had a byte, so [the next proxy](bug-proxy-restart-doubles-hung-calls.md) cannot see the backend's socket.

**Why it is open.** There was no time, and nothing was tried. Only a whole answer should allow the reset.

**Test.** `bench/cases/restart-forgets-half-answered-calls`, expected to fail. `CONTROL=1` leaves the trigger out.
