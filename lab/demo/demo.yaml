schema: 1
name: demo
story: Every replica is reclaimed and comes back, the ledger loses power, and then every controller dies.
seed: 1
duration_s: 30
warmup_s: 5
traffic: {load: 0.8}
events:
  - {at_s: 9, kind: reclaim, target: [opportunistic], notice_ms: 200, spread_ms: 50, how: reset, for_s: 4}
  - {at_s: 17, kind: crash, target: [value_store], how: power_loss, for_s: 1}
  - {at_s: 20, kind: crash, target: [controller], how: kill, for_s: 6}
expect:
  promises: {decay: hold, durability: hold}
