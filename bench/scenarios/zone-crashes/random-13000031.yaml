duration_s: 40.0
events:
- at_s: 38.674
  both_ways: false
  for_s: 9.996
  from:
  - controller
  kind: partition
  on_heal: deliver_late
  to:
  - few
- at_s: 12.575
  for_s: 1.062
  kind: stall
  target:
  - relay
- at_s: 14.414
  cold:
    for_s: 1.205
    speed: 0.398
  for_s: 8.772
  how: reset
  kind: reclaim
  notice_ms: 0
  spread_ms: 5.577
  target:
  - opportunistic
- at_s: 21.727
  both_ways: false
  for_s: 0.311
  from:
  - one_dispatcher
  kind: partition
  on_heal: deliver_late
  to:
  - some
- at_s: 34.97
  for_s: 4.166
  kind: stall
  target:
  - one_dispatcher
- at_s: 29.994
  for_s: 3.391
  kind: neighbor
  pick: 0.05
  ramp_s: 2.934
  share: 0.021
  target:
  - serving
- at_s: 2.978
  factor: 1.245
  for_s: 7.673
  kind: cost
  ramp_s: 2.004
  resource: feature
- at_s: 35.85
  for_s: 0.27
  how: silent
  kind: reclaim
  notice_ms: 0
  pick: 0.156
  repeat:
    every_s: 1.27
    jitter_s: 0.2
    times: 9
  rolling: true
  target:
  - half
- at_s: 6.798
  for_s: 1.901
  how: graceful
  kind: crash
  pick: 0.2
  repeat:
    every_s: 3.228
    jitter_s: 0.2
    times: 4
  rolling: true
  target:
  - few
- at_s: 20.358
  failover_s: 3.32
  for_s: 8.004
  how: kill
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
name: random-13000031
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 13000031
story: Random faults on ordinary-day.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
