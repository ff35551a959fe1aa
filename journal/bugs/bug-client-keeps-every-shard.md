# A client remembered every shard that it had ever heard of

**Found by:** A tester, which is a model, by reading the code.

**How it showed:** As shards were renamed, a client's list of lost ones only grew, and was walked and sorted at each piece of news.

**Cause:** Relays forget an empty group after a minute. Clients never did.

**Fix:** They do so after the same minute. An order for such a shard is then refused by the terms or by the dispatcher, as a new client's is.

**Test:** `TestAClientForgetsShardsThatAreLongGone` in internal/control/renew.
