# A replica that died in mid-answer had its stump served as enhanced

Also found as `cut-off-plan-answer-served`, through the front.

**Found by** two testers, which are models.

**How it showed.** The backend of `ebb proxy` ended its bodies by closing the connection, as Python's `http.server` does by default. At each kill, about every answer in progress was served
with status 200, `Ebb-Label: enhanced`, a part of the ranking, and a `Content-Length` made to fit.

**Cause.** The proxy took a body that it had read without an error for a whole one. With no stated end, a dead process's FIN is not an error.

**Fix.** An answer counts only if it has a `Content-Length`, is chunked, or can have no body (`conduit.CheckEnd`). Any other fails its plan with an error that says what to change, which reaches
the proxy's log and `ebb explain`.

Probes and warm-up calls go by the status, which is known to be whole once the header has ended. Nobody is served their bodies, and a backend that died during one fails the next probe.
Failing them would keep `/readyz` at 503, which takes baseline away, and with no gate announced `ebb explain` could not name the cause.

**Test.** `TestOnlyAnAnswerThatShowsItsEndIsPassedOn` in `internal/host/proxy`.

**Rejected, and not built.** A probe after such an answer: a server passes it after one worker is killed, or after a handler raises. Unread bytes left in the backend's socket, so that a death shows as
a reset: a handler that raises still shuts its connection down in good order.

**Cost.** A backend that states no end does no extra work until it does. The first tester's script waits for enhanced replies from just such a backend, so it ends with "could not test". Its replacement, `bench/cases/cut-answers`,
was written by another tester and [judged as strict](../changed-tests-reviewed.md) by a third. With the same load and kills, 9 and 13 stumps were served at 48a21cb, and none after the fix.
