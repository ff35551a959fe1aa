# A guardrail that was first followed after an import could be kept on a backlog

**Found by:** A model, by reading. A fixer, a model too, confirmed it on the ledger's estimators.

**How it showed:** 20 s of requests arrived in the first 7 s after an import, so most were older than it. They showed the guardrail to be kept, which can end a withdrawal.

**Cause:** An import [marks the estimators](bug-late-outcomes-lift-withdrawal-after-restore.md) that there are. One that was made later, as when the import's configuration brings the guardrail, had no mark.

**Fix:** A new estimator takes the mark of the ledger's own. No format changes, and nothing else was tried.

**Left:** [A backlog that comes first](bug-backlog-lifts-withdrawal.md) still counts as far back as the mark is old. The same requests over 12 s keep the guardrail.

**Test:** `TestAnOutcomeThatIsFirstFollowedAfterAnImportKeepsNoGuardrailOnABacklog`.
