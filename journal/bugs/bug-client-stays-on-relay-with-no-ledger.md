# A client that sent only notices stayed on a relay with no ledger

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** About 1,820 of 2,030 tokens had no row.

**Cause:** Only a failed record started the wait for a move, and notices get no answer.

**Fix:** A grant that says the relay has no ledger counts as such a failure. Then 0 of 2,029 had no row.

**Test:** `TestAPeerThatOnlySendsNoticesLeavesARelayThatLosesTheLedger`.

**Cost:** while the whole ledger is down, these clients too move between relays, ever more seldom.
