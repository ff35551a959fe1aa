# An upgraded server exited over a `--config` file that it would never use

**Found by:** A tester, which is a model, while trying to break the fix that caused it.

**How it showed:** A key with no value, which 48a21cb took, stopped the ledger and the relay too.

**Cause:** The stricter check ran at every start.

**Fix:** At start the file need only load as a stored one does. The strict check comes when it would be applied, and a refusal is logged.

**Test:** `TestAFirstConfigurationWithASlipIsNotAppliedAndStopsNoServer` in internal/ops/server.
