duration_s: 40.0
events:
- at_s: 15.656
  both_ways: false
  for_s: 2.03
  from:
  - one_relay
  kind: partition
  on_heal: deliver_late
  to:
  - serving
- at_s: 5.412
  both_ways: true
  for_s: 4.891
  from:
  - controller_leader
  kind: partition
  on_heal: deliver_late
  to:
  - clients
- at_s: 7.359
  for_s: 6.655
  kind: clock
  step_s: -3393.633
  target:
  - controller
- at_s: 17.1
  for_s: 3.376
  fsync_ms: 204.955
  full: false
  kind: disk
  target:
  - value_store_leader
- at_s: 38.765
  cold:
    for_s: 2.867
    speed: 0.777
  for_s: 6.214
  how: reset
  kind: reclaim
  notice_ms: 0
  spread_ms: 58.954
  target:
  - opportunistic
- at_s: 35.569
  both_ways: true
  for_s: 2.996
  from:
  - controller
  kind: partition
  on_heal: deliver_late
  to:
  - opportunistic
- at_s: 37.851
  for_s: 4.119
  kind: stall
  spread_ms: 0.843
  target:
  - opportunistic
- at_s: 23.726
  for_s: 0.369
  kind: stall
  target:
  - dispatcher
- at_s: 21.228
  for_s: 3.424
  kind: stall
  target:
  - dispatcher
- at_s: 28.225
  for_s: 0.35
  kind: stall
  target:
  - one_dispatcher
- at_s: 20.995
  factor: 3.993
  for_s: 7.527
  kind: cost
  ramp_s: 2.305
  resource: feature
- at_s: 18.27
  both_ways: true
  for_s: 5.376
  from:
  - zone:b
  kind: partition
  on_heal: drop
  to:
  - zone:a
  - zone:c
- at_s: 18.631
  failover_s: 1.405
  for_s: 7.947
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
name: random-14010175
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 14010175
story: Random faults on ordinary-day.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
