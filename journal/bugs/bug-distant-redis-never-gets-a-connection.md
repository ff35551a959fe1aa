# Plans closed every connection whose handshake outlasted them

**Found by:** A tester, which is a model.

**How it showed:** With Redis 4 ms away and a cutoff of 10 ms, 0 of 6,000 requests got the plan.

**Cause:** [An earlier fix](bug-store-adapters-miss-calls.md) kept an ended plan's command back by failing the handshake, for which go-redis closes the connection.

**Fix:** The handshake succeeds, and the command's name is replaced by one that cannot be encoded. Nothing is written, and the error is of the kind after which go-redis keeps a connection. The same case then gave 3,574 of 6,000.

**Rejected, by reasoning:** Sending the command, which brings the earlier bug back. Opening another connection with a `PING`, which may take an idle one and doubles the handshakes of a slow store.

**Tests:** `TestAConnectionWhoseHandshakeOutlastedItsPlanServesTheNext`. The earlier fix's test stays.
