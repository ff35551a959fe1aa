duration_s: 40.0
events:
- at_s: 33.931
  for_s: 7.463
  kind: budget
  share: 0.423
- at_s: 20.189
  both_ways: false
  for_s: 1.427
  from:
  - few
  kind: partition
  on_heal: drop
  to:
  - controller
- at_s: 3.74
  for_s: 1.516
  kind: stall
  target:
  - value_store_follower
- at_s: 5.775
  cold:
    for_s: 0.497
    speed: 0.421
  for_s: 7.745
  how: reset
  kind: reclaim
  notice_ms: 0
  spread_ms: 3.265
  target:
  - half
- at_s: 7.841
  both_ways: true
  for_s: 7.527
  from:
  - controller
  kind: partition
  on_heal: deliver_late
  to:
  - some
- at_s: 15.161
  for_s: 0.602
  kind: stall
  spread_ms: 9.823
  target:
  - opportunistic
- at_s: 22.299
  for_s: 2.279
  kind: stall
  target:
  - value_store_leader
- at_s: 35.335
  cold:
    for_s: 1.907
    speed: 0.809
  for_s: 1.605
  how: silent
  kind: reclaim
  notice_ms: 0
  spread_ms: 81.038
  target:
  - opportunistic
- at_s: 30.359
  for_s: 4.834
  kind: stall
  target:
  - one_relay
- at_s: 14.595
  both_ways: false
  for_s: 0.227
  from:
  - one_dispatcher
  kind: partition
  on_heal: deliver_late
  to:
  - some
- at_s: 12.245
  for_s: 9.351
  how: kill
  kind: crash
  target:
  - one_dispatcher
- at_s: 25.449
  both_ways: true
  for_s: 5.955
  from:
  - one_dispatcher
  kind: partition
  on_heal: deliver_late
  to:
  - clients
- at_s: 3.097
  factor: 0.465
  for_s: 1.754
  kind: cost
  ramp_s: 4.031
  resource: feature
- at_s: 0.863
  for_s: 8.377
  kind: other
  name: reports
  probability: 0.423
  slow: 2.175
- at_s: 14.761
  for_s: 7.768
  kind: other
  name: reports
  probability: 0.46
  slow: 4.459
- at_s: 15.564
  for_s: 1.815
  how: reset
  kind: reclaim
  notice_ms: 0
  pick: 0.037
  repeat:
    every_s: 2.855
    jitter_s: 0.2
    times: 7
  rolling: true
  target:
  - opportunistic
- at_s: 32.517
  failover_s: 3.904
  for_s: 0.492
  how: power_loss
  kind: crash
  target:
  - zone:a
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
name: random-14010121
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 14010121
story: Random faults on ordinary-day.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
