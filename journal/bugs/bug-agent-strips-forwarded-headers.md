# The agent dropped forwarding headers from a plan's call

**Found by:** A tester, which is a model.

**How it showed:** Baseline's calls had all four, and the plan's none.

**Cause:** `httputil.ReverseProxy` removes them. On the same way a call gained `Accept-Encoding`, and an answer a guessed `Content-Type`.

**Fix:** All of those are now as they were sent.

**Tests:** `TestAPlansHTTPCallAndItsAnswerAreThoseOfBaseline`, which makes 200 seeded calls both ways.
