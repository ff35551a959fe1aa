# With `--keep-free` alone, a hung first warm-up kept the proxy unready

- **Found by:** a developer, which is a model, beside the same bug with `--baseline`.
- **How it showed:** `/readyz` stayed 503 beside a healthy backend until that restarted. As a pod's readiness, it kept away the baseline that goes to the backend directly.
- **Cause:** Hung calls keep their slots where the backend has baseline, so no warm-up could follow. Only `--baseline` let readiness go on without one.
- **Fix:** Both flags say that the backend has baseline, so both give the same readiness.
- **Test:** `TestBaselineThatBypassesTheProxyIsNotKeptAwayByAHungWarmUp` in `internal/host/proxy`.
- **Rejected:** Hanging up on the warm-up. The proxy cannot see this baseline, and the next round could take its workers.
- **Cost:** With `--keep-free`, a 200 no longer says that extra work is offered. There is none until the hung calls end.
