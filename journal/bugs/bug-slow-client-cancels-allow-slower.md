# One slow client took `allow_slower_p99` from all the others

**Who found it.** A tester, which is a model.

**How it showed.** With `{cutoff: 80ms, allow_slower_p99: true}`, a baseline of 2 to 5 ms and a plan of 30, a second front with 3% of the traffic took 200 to 300 ms. The healthy front went from 86% enhanced to none.

**Cause.** The leader left out the safe cutoff only if the operator's was over the pooled p99. The slow client lifted that past 80 ms, so a safe cutoff was sent, and each healthy client trimmed it to its own p99.

**Fix.** A duration with `allow_slower_p99` never has a safe cutoff. The shards' trims and the bound on the wait go with it.

**Test.** `TestASlowClientDoesNotTakeAllowSlowerP99FromTheOthers`. In the tester's script the healthy front has 85% enhanced.

**Cost.** Such an endpoint is no longer trimmed while its p99 happens to be over its cutoff. It had given that promise up.
