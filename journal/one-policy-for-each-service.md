# One policy for each service

**The problem.** The limits of 16 plans, 16 pools and 64 endpoints were the whole cluster's. Terms grew with plans times segments, to 164 kB, and every client got all of them. A second team whose outcomes had larger units took the first from 93% coverage to 1%.

| Option | Why not |
|---|---|
| Widen the one market to 300 plans, and cut the terms for each client | One sample of 4,096 offers leaves a service with 0.3% of the traffic a dozen. Every guard would need a scope, and values in different units would still meet. |
| Infer a client's service from the plans that it offers | It needs no setting. But a client has no terms until it has been sampled, again after each reconnection, and one that offers two services' plans has no right answer. |
| **Run the whole policy once for each service, and divide shared pools between them** | Chosen. The request path and its 16-bit sets do not change. |

Only the last was built.

**Dividing a pool.** Each service asks for 1.1 times what its prices sell, or twice that if the pool's price is holding it back. Each gets what it asks up to one common level, or up to its guaranteed share if that is higher.
So prices never compare two services. The cost is that the pool does not go to the service with the most value unless an operator gives it a share.
In `internal/control/services`' tests, a service with 1,000 times the units and three times the traffic gets the same half of a full pool, and an 80% share is lent and comes back.

**What had to follow a plan.** Its withdrawals and its cost move with it between services, or moving a harmful plan would have brought it back. A dispatcher also keeps each service's latencies apart, since two services may both have an endpoint named `home`.

**Stopping one plan or zone.** A stopped plan is turned off in its service's configuration, whose digest changes, so that no successor goes on with saved terms that have it. Gates of 0.3 could not acknowledge such a stop, so `--wait` waits until all earlier leases have ended.
The changes are new kinds in the log. As a new field on the old kinds, a controller of 0.3 would have taken `resume --plan` for a resume of everything.

**Cost.** Past 16 services, each gets a smaller sample, down to 512 offers, and relays send each one's report in every second round. [The leader's figures](a-leader-for-30000-gates.md) include 150 services.

**Not done.** Formed cells mix all services, so a small service's pool is spread thinly unless it names its own cell. The simulator has one service, so harvest with many is not measured.
