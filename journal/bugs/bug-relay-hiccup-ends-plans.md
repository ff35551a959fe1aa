# One pause of a relay ended plans for 15 s

**Found by:** A tester, which is a model.

**How it showed:** A pause of 100 ms gave 12 to 15 s of `no_capacity` beside an idle replica.

**Cause:** [The backoff for crowded relays](bug-crowded-relays.md) set its gap by the delay at the first word, and so took a pause for a deep queue.

**Fix:** The first word gives one wait of four times the excess, and then the first gap, of 50 ms. Only congestion that meets two orders in a row, or a gap that is long already, sets the gap by its delay. [Frequent pauses](bug-stalling-relay-loses-plans.md) needed another fix.

**What failed:** With no such wait, 1,000 thin clients queued for 251 ms in the model of one link.

**Tests:** `TestOnePauseOfARelayLeavesOnlyTheFirstGap`.
