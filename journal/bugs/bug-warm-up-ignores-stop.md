# A proxy's warm-up calls ignored `ebb stop`

- **Found by:** a developer, which is a model, by reading the code.
- **How it showed:** A proxy that started, or whose backend recovered, during a stop made its `--warmup-count` calls.
- **Cause:** A gate heard of a stop only as a lease with no share, and got its first lease only once it was warm.
- **Fix:** A gate's allowance says that it is a stop, and warm-ups wait for its end as they do for the local switch. A proxy that has a warm-up joins at once, withdrawn, and waits up to 3 s for its lease.
  During a stop it is ready once probes pass, so that a roll-out goes on.
- **Rejected:** Going by a share of zero, which a pool that is yet to be configured has too. Waiting for a lease without limit, which would make baseline's readiness wait for a controller.
- **Test:** `TestAStopHoldsBackAProxysWarmUp` in `cmd/ebb`.
- **Cost:** With no controller in reach, a proxy with a warm-up is ready 3 s later. One that starts during a stop gives baseline a backend that has not been warmed up.
- **What is left:** The calls that have begun at a stop run to their end, and `--wait` [waits for them](bug-stop-misses-warm-up-call.md). A leader of 48a21cb does not say that it is a stop.
