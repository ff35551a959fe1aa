# One pause of a relay ended plans for 15 s

**Found by:** A tester, which is a model.

**How it showed:** A pause of 100 ms gave 12 to 15 s of `no_capacity` beside an idle replica.

**Cause:** [The backoff for crowded relays](bug-crowded-relays.md) set its gap by the delay at the first word, and so took a pause for a deep queue.

**Fix:** The first word gives one wait of four times the excess, and then the first gap, of 50 ms. Only congestion that meets two orders in a row doubles the gap, and the delay never sets more than one wait.

**What failed:** With no such wait, 1,000 thin clients queued for 251 ms in the model of one link.

**Tests:** `TestOnePauseOfARelayLeavesOnlyTheFirstGap`.

A first version let the delay set the gap if congestion came back soon. A relay that stalled often then kept its client at the longest gap: a rerun of an older case had under 1% enhanced, and `TestARelayThatOftenStallsKeepsMuchOfItsWork` 3.5%.
