# A script's run for one key made up for its failure for another

**Found by:** A tester, which is a model.

**How it showed:** 213 enhanced replies lacked the row of a node that had lost its scripts.

**Cause:** A `NOSCRIPT` was matched with a later run by plan and hash alone.

**Fix:** The keys and arguments must match too. Pipelines now follow the same rule as single commands.

**Tests:** `TestAScriptMustRunForTheKeysThatLackedIt`, and `test_a_missing_script_must_run_for_the_same_keys` in Python.
