duration_s: 40.0
events:
- at_s: 35.28
  factor: 3.35
  for_s: 7.507
  kind: cost
  resource: upstream
- at_s: 0.806
  for_s: 4.756
  kind: stall
  target:
  - one_relay
- at_s: 1.646
  for_s: 0.426
  kind: stall
  target:
  - one_relay
- at_s: 18.083
  cold:
    for_s: 0.698
    speed: 0.379
  for_s: 7.285
  how: reset
  kind: reclaim
  notice_ms: 0
  spread_ms: 2.729
  target:
  - half
- at_s: 28.607
  for_s: 2.945
  kind: stall
  target:
  - relay
- at_s: 14.831
  for_s: 7.564
  kind: budget
  share: 0.59
- at_s: 8.844
  both_ways: true
  for_s: 7.048
  from:
  - controller
  kind: partition
  on_heal: drop
  to:
  - relay
- at_s: 6.577
  for_s: 9.676
  kind: budget
  share: 0.077
- at_s: 17.746
  both_ways: true
  for_s: 2.04
  from:
  - controller
  kind: partition
  on_heal: drop
  to:
  - serving
- at_s: 25.623
  for_s: 8.979
  how: instant_error
  kind: misreply
  probability: 0.211
  target:
  - half
- at_s: 15.622
  for_s: 1.093
  kind: stall
  target:
  - value_store_leader
- at_s: 24.329
  both_ways: false
  for_s: 6.145
  from:
  - some
  kind: partition
  on_heal: deliver_late
  to:
  - one_dispatcher
- at_s: 20.235
  both_ways: true
  for_s: 8.543
  from:
  - clients
  kind: partition
  on_heal: deliver_late
  to:
  - one_dispatcher
- at_s: 24.915
  for_s: 1.12
  kind: other
  name: reports
  probability: 0.0
  slow: 4.167
- at_s: 29.495
  for_s: 0.432
  how: silent
  kind: reclaim
  notice_ms: 200
  pick: 0.297
  repeat:
    every_s: 3.593
    jitter_s: 0.2
    times: 9
  rolling: true
  target:
  - half
- at_s: 36.083
  both_ways: true
  for_s: 3.553
  from:
  - zone:b
  kind: partition
  on_heal: drop
  to:
  - zone:c
- at_s: 38.333
  both_ways: true
  for_s: 9.481
  from:
  - zone:c
  - zone:b
  kind: partition
  on_heal: drop
  to:
  - zone:a
- at_s: 26.193
  failover_s: 3.198
  for_s: 2.397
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
name: random-13000117
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 13000117
story: Random faults on ordinary-day.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
