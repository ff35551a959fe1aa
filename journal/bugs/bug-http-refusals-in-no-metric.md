# Outcomes that were refused over HTTP showed in no metric

**Found by:** A tester, which is a model.

**How it showed:** A sender that ignored the list in the reply lost outcomes, and no operator could see that.

**Fix:** `ebb_http_outcomes_total` counts them by their answer.

**Test:** `TestEveryAnswerIsCounted` in internal/value/ledgerclient, and `TestPrometheusScrapesEveryRole`.
