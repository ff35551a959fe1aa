duration_s: 40.0
events:
- at_s: 23.386
  for_s: 3.355
  how: kill
  kind: crash
  target:
  - value_store_leader
- at_s: 14.841
  both_ways: true
  for_s: 0.518
  from:
  - one_relay
  kind: partition
  on_heal: drop
  to:
  - half
- at_s: 23.608
  both_ways: false
  for_s: 5.214
  from:
  - controller
  kind: partition
  on_heal: deliver_late
  to:
  - half
- at_s: 10.565
  cold:
    for_s: 1.158
    speed: 0.53
  for_s: 3.296
  how: reset
  kind: reclaim
  notice_ms: 200
  spread_ms: 98.348
  target:
  - half
- at_s: 38.563
  for_s: 5.671
  how: power_loss
  kind: crash
  target:
  - value_store_leader
- at_s: 36.202
  for_s: 9.96
  kind: stall
  spread_ms: 3.149
  target:
  - opportunistic
- at_s: 2.258
  factor: 3.261
  for_s: 7.351
  kind: cost
  resource: feature
- at_s: 34.876
  for_s: 6.385
  how: kill
  kind: crash
  target:
  - few
- at_s: 4.019
  both_ways: true
  for_s: 7.916
  from:
  - some
  kind: partition
  on_heal: drop
  to:
  - dispatcher
- at_s: 8.306
  both_ways: false
  for_s: 8.307
  from:
  - one_dispatcher
  kind: partition
  on_heal: deliver_late
  to:
  - serving
  - feature
  - opportunistic
- at_s: 28.272
  for_s: 0.17
  kind: stall
  target:
  - dispatcher
- at_s: 28.211
  for_s: 1.908
  how: reset
  kind: reclaim
  notice_ms: 0
  pick: 0.267
  repeat:
    every_s: 3.08
    jitter_s: 0.2
    times: 2
  rolling: true
  target:
  - half
- at_s: 27.583
  both_ways: true
  for_s: 7.229
  from:
  - zone:c
  kind: partition
  on_heal: drop
  to:
  - zone:b
  - zone:a
- at_s: 33.534
  failover_s: 2.896
  for_s: 6.604
  how: power_loss
  kind: crash
  target:
  - zone:b
expect:
  latency_slices:
  - each_zone
fleet:
  hosts: 300
  zones:
    a:
      load: 1.0
    b:
      load: 0.9
    c:
      load: 0.75
groups:
  few:
    fraction: 0.125
    pool: serving
  half:
    fraction: 0.5
    pool: opportunistic
  shard:
    fraction: 0.25
    pool: feature
  some:
    fraction: 0.3
    pool: clients
  spared:
    fraction: 0.7
    pool: clients
name: random-14010187
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 14010187
story: Random faults on ordinary-day.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
