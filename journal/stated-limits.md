# Which stated limits a test reaches

The manual's limits on counts and sizes were matched with their constants, and those were sought in the tests. These had no test at the limit, and now have one (`go test ./internal/... -run 'UpToThe|OnlyAStop'`). None had to be lowered.

- A relay's 256 MiB, and 1,024 records in a frame.
- 4,096 formed cells, 50,000 gates, 4,096 cores in a gate, and 256 relays.
- A change's author and reason, a model's version, and an outcome's name.
- 1,024 shards in a request, 16 endpoints with features, and 64 HTTP batches at once.
- One service's plans, pools, caps, stages, endpoints, segments and guardrails.
- A port's 16,384 connections, a report's 100,000 rows, and 128 sets of weights. The manual had called those pairs of endpoint and plan, but each endpoint takes a set too.

Each tests one component, and says nothing of a real fleet of that size.

No test was found that reaches a port's 16,384 connections, a report's 100,000 rows, 128 sets of weights, or 4 GiB of log. Limits on time were not checked.
