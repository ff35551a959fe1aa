# Each return to a first relay with no ledger failed records (K33)

**Found by:** An earlier check by a model that did not write the code.

**How it showed:** A client went home every 1 to 2 minutes, and its records then failed for 8 to 14 s: 1,662 of 7,776 calls, beside a healthy ledger.

**Cause:** A client learned that a relay could not reach the ledger only by failing records there.

**Fix:** A relay calls the ledger every second, and says in each grant whether that failed. A client that has only come home leaves at its first grant.

**Test:** `TestAPeerTurnsBackAtOnceFromAHomeWithNoLedger` in internal/control/renew.

A tester then cut off two relays of three (`second-relay-without-ledger`): the client left its home for the next in its order, and stayed there. It now turns back to the relay that worked,
and one that leaves a relay over failed records passes over up to two more that say the same (`TestAPeerSpendsNoTimeOnASecondRelayWithNoLedger`). While the ledger is down, that is two more connections for each such move.

**Left:** the first loss of the ledger at a relay still takes 8 to 14 s to leave, since it looks like an election. The rest of K33 is in [its own entry](bug-backlog-late-or-unpaced.md).
