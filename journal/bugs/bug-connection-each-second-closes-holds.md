# A connection each second makes every hold close its own (open)

- **Found by:** a developer, which is a model, while [letting a steady pool settle](bug-reconnects-slow-the-quicker-route.md).
- **How it shows:** In the tests' model, 16 threads keep their connections beside a caller that dials once a second, as a health check does. All 4,860 calls of a minute dial, where 60 would.
  That costs harvest only if reconnects slow baseline, since they are [rationed](bug-slow-setup-reconnect-storm.md).
- **Cause:** A hold keeps its connection only after 3 s with no new one.
- **Why it is open:** A new connection may need a worker that a hold keeps, and nothing shows whether it does. Three designs were weighed, and none was built.
  - To forget a connection once it has ended still closes the holds that it met, each second.
  - To close one hold for it makes one reconnect a second, which is over the ration below 200 calls a second. It also [lets pools grow](bug-grown-pool-keeps-workers.md).
  - To leave room for as many connections as callers have had at once lets a pool take that room. The caller that dials then finds no worker. `bench/cases/grown-pool-keeps-workers` has such a caller, which timed out when the pool had grown.
- **Test:** `TestAConnectionEachSecondLeavesASteadyPoolAlone` in `internal/client/front`, expected to fail.
