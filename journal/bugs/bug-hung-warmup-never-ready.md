# Unanswered warm-up calls kept the proxy unready for good

**Found by:** A tester, which is a model, while trying to break the fix that caused it.

**How it showed:** A backend dropped calls while its model loaded. `/readyz` was still 503 after 30 s.

**Cause:** The fix for `hung-extra-calls-take-every-worker` kept their slots, so no warm-up could follow.

**Fix:** With `--baseline`, a proxy that has never been ready, and has had no baseline call, hangs up on such calls. The first version left out the second condition, and a tester showed (`proxy-restart-warmups-take-workers`) that warm-ups then took every worker from callers that ignore `/readyz`.

**Test:** `TestAFirstWarmUpThatHangsCanBeTriedAgain` and `TestAFirstWarmUpThatHangsKeepsItsSlotOnceBaselineHasCome` in internal/host/proxy.
