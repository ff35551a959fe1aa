duration_s: 40.0
events:
- at_s: 31.019
  for_s: 7.567
  how: old_disk
  kind: crash
  target:
  - controller_leader
- at_s: 35.648
  for_s: 2.491
  kind: slow
  ramp_s: 0.372
  speed: 0.941
  target:
  - few
- at_s: 14.922
  for_s: 4.88
  kind: budget
  share: 0.526
- at_s: 30.263
  for_s: 5.722
  how: kill
  kind: crash
  target:
  - one_relay
- at_s: 29.359
  for_s: 1.953
  kind: slow
  ramp_s: 1.637
  speed: 0.549
  target:
  - opportunistic
- at_s: 31.996
  factor: 2.502
  for_s: 3.113
  kind: cost
  resource: upstream
- at_s: 9.706
  delay_ms: 78.31
  for_s: 5.268
  jitter_ms: 39.792
  kind: network
  loss: 0.026
  target:
  - half
- at_s: 5.944
  for_s: 1
  kind: false_notice
  target:
  - opportunistic
- at_s: 32.655
  for_s: 4.442
  how: kill
  kind: crash
  target:
  - half
- at_s: 0.614
  cold:
    for_s: 2.516
    speed: 0.494
  for_s: 7.064
  how: reset
  kind: reclaim
  notice_ms: 0
  spread_ms: 68.068
  target:
  - opportunistic
- at_s: 34.037
  both_ways: true
  for_s: 2.407
  from:
  - some
  kind: partition
  on_heal: drop
  to:
  - one_dispatcher
- at_s: 21.039
  factor: 1.671
  for_s: 0.125
  kind: cost
  ramp_s: 2.626
  resource: feature
- at_s: 18.081
  for_s: 0.96
  kind: neighbor
  pick: 0.05
  ramp_s: 0.859
  share: 0.138
  target:
  - feature
- at_s: 16.955
  for_s: 8.434
  how: reset
  kind: reclaim
  notice_ms: 0
  spread_ms: 85.492
  target:
  - zone:a
- at_s: 19.004
  for_s: 3.257
  how: silent
  kind: reclaim
  notice_ms: 200
  spread_ms: 8.891
  target:
  - zone:b
- at_s: 21.019
  failover_s: 3.74
  for_s: 2.29
  how: kill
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
name: random-14010182
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 14010182
story: Random faults on ordinary-day.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
