# An idle server never learned the ledger's other nodes

**Found by** a tester, which is a model.

**How it showed.** A server was given one of three addresses, and that node died. Its HTTP port answered 503 until the node was back, and as the leading controller it got no estimates.

**Cause.** A client asked for the voters only after a call, and these clients made none until they were needed.

**Fix.** Each server asks both groups every 5 s.

**Test.** `TestAnIdleServerLearnsTheLedgersOtherNodes` in `internal/ops/server`.

**Cost.** Up to one call to each node of each group every 5 s, from each server. Nothing else was tried.
