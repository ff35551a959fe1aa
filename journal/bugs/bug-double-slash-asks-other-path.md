# A plan's call with `//` in its path was made to another path

**Found by:** A tester, which is a model.

**How it showed:** 101 of 101 enhanced replies were the answer for the cleaned path.

**Cause:** Calls went through an `http.ServeMux`, which redirects. The same path judged a call's own `Host` and `Origin`, and failed its plan.

**Fix:** Calls are taken from the raw request line, before any of that. A target that cannot be passed on byte for byte fails the plan.

**Tests:** `TestAPlansHTTPCallAndItsAnswerAreThoseOfBaseline`, which makes 200 seeded calls both ways.
