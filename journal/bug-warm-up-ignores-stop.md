# A proxy's warm-up calls ignore `ebb stop` (open)

- **Found by:** a developer, which is a model, by reading the code.
- **How it shows:** A proxy that starts, or whose backend recovers, during a stop makes its `--warmup-count` calls. They keep to extra work's slots, the local switch and the ration.
- **Cause:** A gate hears of a stop only as a lease with no share, and gets its first lease only once it is warm and has announced itself.
- **Why it is open:** Two designs were considered, and neither was built. Waiting for a lease needs a session that does not offer the gate, and makes readiness, which baseline may be routed by, wait for a controller or go on cold.
  Holding back only later warm-ups while the share is zero leaves the first, and a zero share does not say that it is a stop.
- **Test:** `TestAStopHoldsBackAProxysWarmUp` in `cmd/ebb`, expected to fail.
