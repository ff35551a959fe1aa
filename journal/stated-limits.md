# Which stated limits a test reaches

The manual's limits on counts and sizes were matched with their constants, and those were sought in the tests. These had no test at the limit, and now have one (`go test ./internal/... -run 'UpToThe|OnlyAStop'`). None had to be lowered.

- A relay's 256 MiB, and 1,024 records in a frame.
- 4,096 formed cells, 50,000 gates, 4,096 cores in a gate, and 256 relays.
- A change's author and reason, a model's version, and an outcome's name.
- 1,024 shards in a request, 16 endpoints with features, and 64 HTTP batches at once.
- One service's plans, pools, caps, stages, endpoints, segments and guardrails.
- A port's 16,384 connections, a report's 100,000 rows, and 128 sets of weights. The manual had called those pairs of endpoint and plan, but each endpoint takes a set too.

Each tests one component, and says nothing of a real fleet of that size.

Later tests reach a port's 16,384 connections, a report's 100,000 rows and 128 sets of weights. Limits on time were not checked.

`go test ./internal/quorum -run '^$' -bench HeldLog -benchtime 1x` reaches the 4 GiB of log, on a real disk with the default retention. While a follower's disk hung, the leader held all of 3,840 MiB, and at most 4,111 of 4,608. The follower caught up after both.
Its first version measured only at the end, and found 480 MiB: the leader lets go once the follower needs a copy anyway.
