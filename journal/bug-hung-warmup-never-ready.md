# Unanswered warm-up calls kept the proxy unready for good

**Found by:** A tester, which is a model, while trying to break the fix that caused it.

**How it showed:** A backend dropped calls while its model loaded. `/readyz` was still 503 after 30 s.

**Cause:** The fix for `hung-extra-calls-take-every-worker` kept their slots, so no warm-up could follow.

**Fix:** With `--baseline`, a proxy that has never been ready hangs up on such calls. No baseline is routed to it yet.

**Test:** `TestAFirstWarmUpThatHangsCanBeTriedAgain` in internal/host/proxy.
