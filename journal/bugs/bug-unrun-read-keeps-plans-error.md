# A shared read kept the plans' error, though it was never run

**Found by:** A tester, which is a model, trying [the fix for a dead replica](bug-dead-replica-fails-shared-read.md). By reading, 0.4 has it too.

**How it showed:** Of about 7,490 requests, 16 failed when a replica refused a transaction, 22 with a dead server behind a `lane.Conn`, and 25 with a dead replica behind a TCP proxy.

**Cause:** A replica's refusal was taken only outside a transaction. A lane named a peer even if it had no connection. And a handshake that is cut off gives EOF, as a lost answer does.

**Fix:** A transaction goes to baseline's client if a replica refused one of its commands and `EXEC` said `EXECABORT`, which proves that none ran. A lane's call that had no connection has no peer, as in grpc-go. In the tester's script, none of about 7,100 requests then failed in either case.

**Tests:** `TestADetachedTransactionThatAReplicaAbortsGoesToBaselinesOnce` and `TestADetachedReadThatALaneCannotSendIsSentOnBaselinesConnection`.

**What remained:** The proxy, `NOPERM`, `BUSY`, `CLUSTERDOWN` and a failed TLS handshake, which were [fixed later](bug-shared-read-keeps-lost-answer.md).
