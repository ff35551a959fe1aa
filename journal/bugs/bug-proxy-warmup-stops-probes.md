# Probes stopped during a warm-up

**Found by** a tester, which is a model, from another's lead.

**How it showed.** Through a warm-up of 10 s, `/readyz` stayed 200 for a backend whose health check was failing.

**Cause.** One loop made both the probes and the warm-up calls.

**Fix.** A warm-up runs beside the probes, and a probe that fails meanwhile keeps it from counting. It waits for room by itself, so the state that let it stop and go on is gone.

**Test.** `TestProbesGoOnDuringAWarmUpAndAFailedOneSpoilsIt` in `internal/host/proxy`.

**Cost.** None. Nothing else was tried.
