# A test of the front took a held answer for a plan that had begun

- **Found by:** a model, in a run of the tests on three busy cores.
- **How it showed:** `TestPlansRestWhenTheConnectionsThatHoldsAddAreSlowToSetUp` now and then waited in vain for a rest.
- **Cause:** The test opened its second connection once an answer was held. Baseline can answer before its plan begins, and only then does a hold give way. With 50 ms put before each race, the test failed.
- **Fix:** `awaitHolds` waits for the plans too. With the same delay, all the package's tests pass.
