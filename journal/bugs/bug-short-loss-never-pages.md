# A loss of records that lasted under 5 minutes never paged

**Found by:** A tester, which is a model, at 48a21cb, in a later pass.

**How it showed:** 10,265 outcomes were given up in 180 s, with no alert. By its rule, `EbbLedgerFull` also paged for one full follower.

**Cause:** The condition held for the loss and 5 minutes, and the rule waited for 10.

**Fix:** It pages at once for over 100 records in 5 minutes, and as before for a few that keep going. `EbbLedgerFull` needs the leader or half of the nodes; one full follower is a ticket.

**Test:** deploy/prometheus/alerts_test.yaml, run by `TestAlertRules` in cmd/ebb.

Outcomes that the HTTP port refuses [came later](bug-refused-records-page-nobody.md).
