duration_s: 40.0
events:
- at_s: 29.691
  for_s: 2.484
  kind: stall
  target:
  - controller_leader
- at_s: 31.745
  both_ways: false
  for_s: 3.215
  from:
  - some
  kind: partition
  on_heal: drop
  to:
  - controller
- at_s: 28.619
  for_s: 6.452
  how: kill
  kind: crash
  target:
  - relay
- at_s: 12.481
  cold:
    for_s: 0.854
    speed: 0.87
  for_s: 7.216
  how: silent
  kind: reclaim
  notice_ms: 200
  spread_ms: 28.235
  target:
  - half
- at_s: 26.77
  for_s: 6.855
  fsync_ms: 11.296
  full: false
  kind: disk
  target:
  - value_store
- at_s: 33.953
  both_ways: false
  for_s: 3.402
  from:
  - one_dispatcher
  kind: partition
  on_heal: deliver_late
  to:
  - shard
- at_s: 11.644
  for_s: 0.957
  how: reset
  kind: reclaim
  notice_ms: 0
  pick: 0.08
  repeat:
    every_s: 3.252
    jitter_s: 0.2
    times: 3
  rolling: true
  target:
  - opportunistic
- at_s: 14.271
  for_s: 9.356
  kind: neighbor
  ramp_s: 0.029
  share: 0.379
  target:
  - opportunistic
- at_s: 17.429
  for_s: 3.823
  kind: neighbor
  ramp_s: 0.51
  share: 0.203
  target:
  - opportunistic
- at_s: 0.562
  for_s: 1.729
  kind: other
  name: reports
  probability: 0.0
  slow: 3.908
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
name: random-13000056
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 13000056
story: Random faults on ordinary-day.
warmup_s: 5.0
