# A Python plan's shielded reads moved to baseline's pool a second after its end

**Found by:** A tester, which is a model, by reading. A test then showed it.

**How it showed:** A shielded task that went on reading used baseline's Redis connections, though no baseline waited for it. Nothing bounded how many such tasks there were.

**Cause:** All work that outlived its plan by a second was taken for a batcher that now serves baseline.

**Fix:** Baseline joins a shielded task by awaiting it, which Ebb sees. Until then its reads stay on the plans' connections. Each attempt whose work outlives it that long also spends the plan's ration once, so a plan that keeps doing it runs once in 100 starts.

**Test:** `test_only_a_batcher_that_outlives_its_plan_moves_to_baselines_pool`.
