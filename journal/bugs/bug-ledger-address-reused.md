# Callers stayed with whoever had answered at a name's old address

**Found by:** A tester, which is a model, at 48a21cb, in a later pass.

**How it showed:** After the ledger's nodes came back at each other's addresses, no outcome was acknowledged until relays and controllers were restarted.

**Cause:** One connection was kept for each name, for as long as anything answered on it.

**Fix:** The ledger's client drops a connection over 3 s old when its node fails a call and does not lead. The operator's client dials afresh when no server has led for a whole round, at most every 10 s. A controller names itself to relays, which leave one that is not the voter that they dialed.

**Test:** `TestANameThatMovesToAnotherHostIsFollowed` in internal/value/ledgerclient.

Dropping a connection also cut a scan that shared it, which `TestAScanIsOneMomentWhileRecordsArrive` showed on a starved machine. A scan has a connection of its own.
