# A proxy could still warm up during a stop

- **Found by:** a developer, which is a model, by reading [the last fix](bug-stop-misses-warm-up-call.md).
- **How it showed:** A proxy that reached no relay made its warm-up calls after 3 s. And a stop was confirmed before a gate with no share had heard of it, so that gate could begin some afterwards.
- **Cause:** A warm-up went ahead unless a lease said stop, while the leader took a lease with no share to allow nothing.
- **Fix:** Both go by one rule. A warm-up needs a lease that is no stop, and the leader awaits every gate that may hold such a lease. A gate answers a stop at once, with or without a share.
  With no lease, a proxy is ready once its probes pass, as during a stop.
- **Rejected:** Having the proxy announce a warm-up and wait for its next lease. That lease does not show that the leader has seen the announcement.
- **Tests:** `TestAProxyWithNoLeaseIsReadyWithoutAWarmUp` in `internal/host/proxy`, and `TestAStopAwaitsAGateWhoseLeaseHasNoShare` in `internal/control/leader`.
- **Cost:** A proxy that starts with no controller in reach gives baseline a backend that has not been warmed up. A dead gate with no share delays a stop by up to 4.5 s, as others do.
