# The front holds a request that is sent ahead of an upgrade's answer (open)

- **Found by:** a model that read [the tests which 0.4 changed](../tests-changed-for-0.4.md).
- **How it shows:** A caller sends `Upgrade` or `CONNECT`, and at once bytes with ` HTTP/1.` in them. A backend that reads those before it answers waits for ever. Directly, and through 0.3, it gets them.
- **Cause:** `untilGranted` keeps them until the answer. A backend that declined would take them for the next request, from which the front has not removed the `Ebb-` headers.
- **Fix:** None has been tried. Passing them on unchanged would let a caller forge those headers.
- **Test:** `TestARequestAheadOfAnUpgradesAnswerWaitsForNothing` in `internal/client/front`, expected to fail.
