# A service got under half of its guaranteed share of a store

**Found by:** A tester, which is a model.

**How it showed:** Two services with `shares` of 20% and 80% both wanted more. The first got 8 or 9% of the store's reads, while `ebb status` said 20%.

**Cause:** An order may join a store's queue by how its bid compares with the usual one, and that was one mean over all services. A service with a small part has a high price, so all of its bids were low.

**Fix:** Each service has its own mean, as it has for congestion. In the tester's script the first service then got 18%, as it does when both bid alike. The dispatcher's other mean of values is kept by plan. Nothing else was tried.

**Test:** `TestAServicesBidsForAStoreAreComparedOnlyWithItsOwn` in `internal/dispatch`.
