schema: 1
name: replicas-stopped
story: Every replica is frozen for 10 minutes with its connections open. Memory, goroutines and connections must stay flat.
seed: 2001
duration_s: 660
warmup_s: 30
events:
  - {at_s: 40, kind: stall, target: [opportunistic], spread_ms: 10, for_s: 600}
expect:
  catches: queues, timers and dials that pile up behind a peer that never answers
