# A twin took calls for spinning

- **Symptom:** A tester, a model, saw the verdict `spinning` for Go's HTTP server in two runs of three, and for gunicorn in one. Neither spins.
- **Cause:** The gate looks as it admits a job, and finds no call. If the call began within a millisecond there was no new look, so its CPU up to the next one counted as unasked.
- **Fix:** A call that begins ends the unasked span.
- **Test:** `TestACallThatBeginsJustAfterALookIsNotTakenForSpinning`. The tester's runs, on 32 cores, were not repeated, so there may be another cause too.
