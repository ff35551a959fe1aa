schema: 1
name: tuning-norep
story: A case for tuning the dispatcher, which nothing is judged on.
seed: 7401
duration_s: 55
warmup_s: 20
events:
  - {at_s: 1, kind: reclaim, target: [opportunistic], notice_ms: 200, spread_ms: 50, how: reset, for_s: 100}
