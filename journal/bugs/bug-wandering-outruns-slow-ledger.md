# With the controllers down, clients changed relay too often to hear a slow ledger

**Found by:** A tester, which is a model. It was a regression from [the search for a lease](bug-peers-wait-on-leaderless-relay.md).

**How it showed:** With syncs of 7 s and no controllers, none of 65 calls of `Record` was acknowledged in 77 s.

**Cause:** A peer with no lease moved every 2 to 6 s, and an answer goes only to the connection that sent the record.

**Fix:** A client leaves a relay that works, to seek a lease or to go home, only once the records that it had at that moment have an answer, or after 70 s. Later records do not hold it, or a busy client would never leave. All 63 calls were then acknowledged, the last after 19 s.

**Tests:** `TestAPeerWithNoLeaseStaysForTheAnswersThatItAwaitsAndNoLonger` in internal/control/renew, and `TestARecordIsAwaitedUntilItsConnectionAnswers` in internal/control/peer.

**Cost:** Each step of the search for a lease takes as much longer as the ledger does to answer, [after the first two](bug-recording-client-stays-on-cut-relay.md).

**Elsewhere:** Such a client also leaves the only relay that reaches the ledger. It is back after a round of the others and resends, so that costs time and no record.
