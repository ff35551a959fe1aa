duration_s: 40.0
events:
- at_s: 30.799
  cold:
    for_s: 2.925
    speed: 0.979
  for_s: 9.636
  how: reset
  kind: reclaim
  notice_ms: 200
  spread_ms: 11.835
  target:
  - opportunistic
- at_s: 33.864
  for_s: 9.413
  kind: clock
  step_s: -647.337
  target:
  - controller
- at_s: 34.425
  cold:
    for_s: 0.279
    speed: 0.661
  for_s: 9.459
  how: silent
  kind: reclaim
  notice_ms: 200
  spread_ms: 33.901
  target:
  - half
- at_s: 29.322
  both_ways: false
  for_s: 6.032
  from:
  - few
  kind: partition
  on_heal: deliver_late
  to:
  - controller
- at_s: 7.264
  both_ways: true
  for_s: 3.294
  from:
  - some
  kind: partition
  on_heal: drop
  to:
  - controller
- at_s: 4.657
  for_s: 1
  kind: false_notice
  target:
  - half
- at_s: 16.028
  for_s: 5.403
  kind: slow
  ramp_s: 0.402
  speed: 0.867
  target:
  - few
- at_s: 13.598
  for_s: 5.542
  kind: hot
  share: 0.3
  target:
  - shard
- at_s: 15.705
  for_s: 1.363
  kind: slow
  ramp_s: 2.82
  speed: 0.166
  target:
  - opportunistic
- at_s: 28.418
  both_ways: false
  for_s: 5.409
  from:
  - one_relay
  kind: partition
  on_heal: drop
  to:
  - half
- at_s: 33.741
  for_s: 4.235
  how: kill
  kind: crash
  target:
  - value_store_follower
- at_s: 0.05
  for_s: 5.85
  how: kill
  kind: crash
  target:
  - controller_leader
- at_s: 13.086
  both_ways: true
  for_s: 0.161
  from:
  - one_dispatcher
  kind: partition
  on_heal: drop
  to:
  - opportunistic
- at_s: 30.056
  both_ways: false
  for_s: 3.515
  from:
  - serving
  - feature
  - opportunistic
  kind: partition
  on_heal: drop
  to:
  - one_dispatcher
- at_s: 6.541
  for_s: 0.797
  how: graceful
  kind: crash
  pick: 0.2
  repeat:
    every_s: 2.901
    jitter_s: 0.2
    times: 7
  rolling: true
  target:
  - few
- at_s: 26.648
  for_s: 6.283
  kind: other
  name: reports
  probability: 0.0
  slow: 1.755
- at_s: 22.335
  for_s: 1.452
  how: silent
  kind: reclaim
  notice_ms: 200
  pick: 0.172
  repeat:
    every_s: 2.003
    jitter_s: 0.2
    times: 2
  rolling: true
  target:
  - half
- at_s: 9.503
  for_s: 0.37
  kind: neighbor
  ramp_s: 0.093
  share: 0.615
  target:
  - half
- at_s: 32.685
  both_ways: true
  for_s: 6.499
  from:
  - zone:b
  - zone:c
  kind: partition
  on_heal: deliver_late
  to:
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
name: random-12210138
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 12210138
story: Random faults on ordinary-day.
warmup_s: 5.0
