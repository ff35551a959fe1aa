# The agent took outcomes whose `Ebb-Cluster` named another cluster

**Found by:** A tester, which is a model.

**How it showed:** It answered 200 where a server answers 503.

**Cause:** It did not read the header.

**Fix:** An agent that has been given its cluster's id checks the header against it. One with none still does not.

**Tests:** `TestOutcomesForAnotherClusterAreRefused`.
