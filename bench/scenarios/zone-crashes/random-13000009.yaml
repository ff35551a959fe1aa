duration_s: 40.0
events:
- at_s: 16.911
  cold:
    for_s: 1.704
    speed: 0.419
  for_s: 5.484
  how: silent
  kind: reclaim
  notice_ms: 200
  spread_ms: 36.949
  target:
  - opportunistic
- at_s: 21.255
  for_s: 2.601
  how: instant_error
  kind: misreply
  probability: 0.92
  target:
  - half
- at_s: 11.977
  for_s: 1
  kind: false_notice
  target:
  - few
- at_s: 20.309
  for_s: 4.466
  kind: stall
  target:
  - value_store
- at_s: 38.644
  for_s: 9.841
  how: kill
  kind: crash
  target:
  - one_relay
- at_s: 8.316
  cold:
    for_s: 2.688
    speed: 0.421
  for_s: 4.843
  how: reset
  kind: reclaim
  notice_ms: 0
  spread_ms: 1.208
  target:
  - half
- at_s: 27.931
  for_s: 9.118
  how: power_loss
  kind: crash
  target:
  - controller_leader
- at_s: 29.354
  both_ways: false
  for_s: 9.846
  from:
  - controller
  kind: partition
  on_heal: deliver_late
  to:
  - relay
- at_s: 35.287
  for_s: 6.32
  how: graceful
  kind: crash
  target:
  - controller
- at_s: 21.775
  for_s: 6.859
  kind: stall
  target:
  - value_store_follower
- at_s: 38.803
  for_s: 0.545
  kind: stall
  target:
  - relay
- at_s: 29.187
  for_s: 1
  kind: false_notice
  target:
  - few
- at_s: 24.936
  both_ways: false
  for_s: 3.721
  from:
  - dispatcher
  kind: partition
  on_heal: drop
  to:
  - half
- at_s: 26.036
  for_s: 6.378
  how: graceful
  kind: crash
  target:
  - one_dispatcher
- at_s: 22.492
  delay_ms: 18.999
  for_s: 1.1
  jitter_ms: 27.544
  kind: network
  loss: 0.067
  target:
  - one_dispatcher
- at_s: 28.68
  for_s: 4.57
  kind: neighbor
  ramp_s: 2.928
  share: 0.202
  target:
  - opportunistic
- at_s: 14.341
  both_ways: false
  for_s: 2.811
  from:
  - zone:c
  kind: partition
  on_heal: deliver_late
  to:
  - zone:a
- at_s: 8.277
  failover_s: 1.593
  for_s: 6.76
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
name: random-13000009
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 13000009
story: Random faults on ordinary-day.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
