# Some refused records paged nobody

**Found by:** A model, by reading. Both cases repeat in `promtool`.

**How it showed:** With two ledger nodes of five down and a follower full, records are refused, and `EbbLedgerFull` stayed quiet. No rule read `ebb_http_outcomes_total`, so a service that posts its outcomes could lose them all with no page.

**Cause:** The rule asked for half of the scraped nodes, which stands for a lost majority only in a group of three. The counter was newer than the rules.

**Fix:** `EbbLedgerFull` also pages if a node is full and the others that vote are no majority. `EbbOutcomesRefused` pages if, in 5 minutes, over 100 posted outcomes and over 1% are refused for good, or if most get an error in each of two such spans.

**Test:** deploy/prometheus/alerts_test.yaml, run by `TestAlertRules` in cmd/ebb.

**Cost:** With nodes down, the page comes while the full node still spends its reserve, a little before records are refused.
