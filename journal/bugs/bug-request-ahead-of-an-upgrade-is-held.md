# The front held a request that was sent ahead of an upgrade's answer

- **Found by:** a model that read [the tests which 0.4 changed](../tests-changed-for-0.4.md).
- **How it shows:** A caller sends `Upgrade` or `CONNECT`, and at once bytes with ` HTTP/1.` in them. A backend that reads those before it answers waits for ever. Directly, and through 0.3, it gets them.
- **Cause:** `untilGranted` keeps them until the answer. A backend that declined would take them for the next request, from which the front has not removed the `Ebb-` headers.
- **Fix:** Such bytes wait a second, and then go ahead. If the backend declines after that, it may run them, so the connection goes on as a tunnel and its caller gets every answer.
  A line like one of Ebb's headers still passes only after a grant, and after a refusal it ends the connection.
- **Rejected:** `Connection: close` on the upgrade, so that a backend which declines reads no more. Servers that compare that header with `Upgrade` would refuse every WebSocket. Taking Ebb's lines out would change a tunnel's bytes.
- **Tests:** `TestARequestAheadOfAnUpgradesAnswerWaitsASecondByDefault`, `TestARequestAheadOfAnUpgradesAnswerReachesABackendThatWaitsForIt`, `TestARequestThatWentAheadOfASlowRefusalIsAnsweredAndForgesNothing` and `TestNoPatienceLetsOneOfEbbsHeadersAheadOfAnUpgradesAnswer` in `internal/client/front`.
- **Cost:** That second. A backend that waits for a request with an `Ebb-` header in it still waits for ever, since those never reach a backend.
