# A client that records stayed on a relay that was cut off

**Found by:** A tester, which is a model. It was a regression from [waiting for a slow ledger](bug-wandering-outruns-slow-ledger.md).

**How it showed:** With one of three servers cut off, its clients had no enhanced reply for 3.5 to 4.3 s, against 0.1 s without `Record`. Beside a slow ledger the wait could reach 70 s.

**Cause:** Every move in search of a lease waited for the answers to records. That is right when no relay has a lease, and wrong when only this one lacks it.

**Fix:** After a healthy lease, the first two moves wait for nothing. If those find no lease either, the peer waits as before.

**Test:** `TestAPeerWhoseLeaseRunsLowTriesOtherRelaysBeforeItWaitsForAnswers` in internal/control/renew.

**Cost:** when the controllers go down beside a slow ledger, the records of that moment are sent again twice, and acknowledged some seconds later.
A client that has not had a lease since it started, or since its last two moves, still waits at each relay.
