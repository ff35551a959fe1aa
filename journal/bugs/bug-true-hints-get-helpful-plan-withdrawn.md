# A helpful plan was withdrawn for requests that its hints kept it from

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** It was withdrawn within 30 s, while `ebb value` gave +0.73 a reply.

**Cause:** [The weights of verdicts](bug-targeted-plan-escapes-guardrail.md).

**Fix:** The same. A loss on all requests together still lets the controller use the fitted line, which would otherwise have been set aside as premature.

**Test:** `TestAPlanIsNotCondemnedForRequestsThatItsHintsKeepItFrom`.
