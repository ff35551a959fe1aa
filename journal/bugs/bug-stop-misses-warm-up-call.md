# `ebb stop --wait` did not wait for a proxy's warm-up call

- **Found by:** a developer, which is a model, while [holding warm-ups back during a stop](bug-warm-up-ignores-stop.md).
- **How it showed:** With a warm-up call in the backend, the command said "Confirmed at every gate".
- **Cause:** A gate reported only its jobs as running, and a warm-up is no job.
- **Fix:** `gate.Config.Running` lets a server report extra work of its own. The proxy reports a warm-up until the backend is done with its calls, hung ones included.
  It does so from its first claim, because a gate's first lease has no share, and the leader does not ask such a gate before it confirms a stop.
- **Rejected:** Reporting it whenever the last lease was no stop. A leader of 48a21cb never says that it is one, so its stop would never be confirmed.
- **Tests:** `TestAStopWaitsForAProxysWarmUpCall` in `cmd/ebb`. `TestAHungWarmUpCountsAgainstAStopUntilItEnds` and `TestAWarmUpCountsFromTheFirstClaimUnlessItCannotBegin` in `internal/host/proxy`.
  The first of these once failed if the machine stalled until the proxy's lease had ended, though the stop then rightly counts it as `unheard`. It now accepts that only if the proxy's metrics show that its lease may have run out.
  It also pauses the proxy, and requires `unheard`, and then that a later stop waits for the call again.
- **Cost:** A stop waits for the calls, or for a new proxy's first probe. Under a leader of 48a21cb it waits for the whole warm-up.
- **Not covered, and [since fixed](bug-warm-up-escapes-stop.md):** A proxy that has never had a lease, or is `unheard`, still warms up. In a pool with no share, a later warm-up that begins within one renewal of the stop is reported only at the next.
