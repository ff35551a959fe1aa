duration_s: 40.0
events:
- at_s: 19.561
  cold:
    for_s: 0.227
    speed: 0.508
  for_s: 3.117
  how: silent
  kind: reclaim
  notice_ms: 200
  spread_ms: 50.789
  target:
  - opportunistic
- at_s: 30.486
  for_s: 4.29
  kind: stall
  target:
  - value_store
- at_s: 28.313
  for_s: 1
  kind: false_notice
  target:
  - opportunistic
- at_s: 19.331
  both_ways: true
  for_s: 2.786
  from:
  - controller_leader
  kind: partition
  on_heal: deliver_late
  to:
  - serving
- at_s: 17.608
  cold:
    for_s: 2.357
    speed: 0.598
  for_s: 6.674
  how: reset
  kind: reclaim
  notice_ms: 200
  spread_ms: 34.669
  target:
  - opportunistic
- at_s: 19.727
  cold:
    for_s: 1.179
    speed: 0.646
  for_s: 8.496
  how: silent
  kind: reclaim
  notice_ms: 200
  spread_ms: 35.026
  target:
  - opportunistic
- at_s: 27.208
  both_ways: false
  for_s: 2.867
  from:
  - clients
  kind: partition
  on_heal: drop
  to:
  - one_dispatcher
- at_s: 6.303
  factor: 2.379
  for_s: 6.673
  kind: cost
  ramp_s: 2.774
  resource: feature
- at_s: 17.932
  for_s: 2.29
  how: graceful
  kind: crash
  pick: 0.2
  repeat:
    every_s: 2.916
    jitter_s: 0.2
    times: 6
  rolling: true
  target:
  - some
- at_s: 36.549
  for_s: 1.021
  kind: neighbor
  pick: 0.05
  ramp_s: 1.409
  share: 0.024
  target:
  - serving
- at_s: 0.415
  both_ways: true
  for_s: 7.156
  from:
  - zone:c
  - zone:a
  kind: partition
  on_heal: deliver_late
  to:
  - zone:b
- at_s: 23.277
  both_ways: false
  for_s: 0.389
  from:
  - zone:a
  kind: partition
  on_heal: deliver_late
  to:
  - zone:c
  - zone:b
- at_s: 30.517
  failover_s: 1.468
  for_s: 2.186
  how: kill
  kind: crash
  target:
  - zone:c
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
name: random-14010127
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 14010127
story: Random faults on ordinary-day.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
