# A repeated import ignored `--config=replace`

**Found by:** A tester, which is a model, as `repeated-import-ignores-config-replace`.

**How it showed:** After an import and another `ebb config apply`, an import with `--config=replace` succeeded, changed nothing, and advised `--config=replace`. The tester also read that two copies of one controller, each with another scoped stop under the same number, would bring only the first. A test confirmed that.

**Cause:** An imported change has an id that follows from its source, so that a repeat undoes nothing. The id left out what the operator had asked for, and a scoped change's plan and zone.

**Fix:** It covers the plan and the zone, and with `--config=replace` the configuration that is replaced.

**Tests:** `TestOnlyARepeatedImportThatIsToldToReplacesALaterConfiguration` and `TestTwoCopiesOfAControllerEachBringTheirOwnScopedStop`.

**Cost:** Repeating an import that a command of 0.4 has made brings its scoped stops and limits once more.
