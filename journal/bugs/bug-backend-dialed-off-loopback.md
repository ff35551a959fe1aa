# The front and the proxy dialed a backend off loopback with no settings

- **Found by:** a tester, which is a model.
- **How it showed:** Both sent a request and its `Authorization` header to another address in plain text.
- **Cause:** They used bare dialers, and the proxy's gRPC client was always insecure.
- **Fix:** Every dial of a backend goes through `transport`, and both programs refuse such an address at their start. `0.0.0.0` is allowed, since it leads to this machine. With `--certs` the hop stays allowed and plain, because a model server has no certificate of Ebb's.
- **Test:** `TestABackendIsOnThisMachineUnlessAllowedElsewhere` in `transport`. `TestSidecarsRefuseABackendOffLoopback` in `cmd/ebb`.
- **Cost:** such a deployment must add `--insecure` or `--certs`.
