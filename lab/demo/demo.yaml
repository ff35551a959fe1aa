schema: 1
name: demo
story: Ebb starts slowly, and is at full coverage within 25 s. Then every replica is reclaimed and comes back, the ledger loses power, and every controller dies.
seed: 1
duration_s: 40
warmup_s: 21
traffic: {load: 0.8}
events:
  - {at_s: 26, kind: reclaim, target: [opportunistic], notice_ms: 200, spread_ms: 50, how: reset, for_s: 3}
  - {at_s: 32, kind: crash, target: [value_store], how: power_loss, for_s: 1}
  - {at_s: 34, kind: crash, target: [controller], how: kill, for_s: 6}
expect:
  promises: {decay: hold, durability: hold}
