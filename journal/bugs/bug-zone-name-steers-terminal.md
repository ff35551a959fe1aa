# A zone's name could steer the operator's terminal

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** Escapes in a gate's zone erased a refusal, and wrote that work was stopped.

**Cause:** The refusal listed names as they were, and errors were printed unquoted. JSON let U+009B and U+202E through.

**Fix:** The names are quoted. The console also escapes whatever is not graphic in every error and every JSON result.

**Test:** `TestNoErrorAndNoJSONSteersTheTerminal` in cmd/ebb.
