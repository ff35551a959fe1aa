# A hundred stray requests kept a listed endpoint from all extra work

**Found by** a tester, which is a model.

**How it showed.** One client used a URL's path as its `Endpoint`, and left. For ten minutes the only listed endpoint read `no_cutoff`.

**Cause.** The leader's 64 places went to whoever came first. So did those in each relay's report.

**Fix.** A listed endpoint takes the place of any unlisted one. Any other takes that of one with no cutoff, or with no traffic for a minute. The least measured goes first. A full report keeps its busiest endpoints, and `ebb status` says when the places are full.

**Left.** One client that names over 64 endpoints between two reports still drops the later ones from its own. Shards' 4,096 places still go to the first comers, but a shard without one keeps its price and its work, and places are freed as counts fade.

**Test.** `endpoints_test.go` in `internal/control/policy`.

**Cost.** A scan of 64 entries for each new name, only while the places are full. Nothing else was tried.
