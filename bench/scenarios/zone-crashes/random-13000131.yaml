duration_s: 40.0
events:
- at_s: 5.051
  cold:
    for_s: 1.594
    speed: 0.319
  for_s: 8.285
  how: silent
  kind: reclaim
  notice_ms: 200
  spread_ms: 15.107
  target:
  - opportunistic
- at_s: 34.698
  cold:
    for_s: 0.716
    speed: 0.933
  for_s: 9.367
  how: silent
  kind: reclaim
  notice_ms: 200
  spread_ms: 91.218
  target:
  - opportunistic
- at_s: 27.473
  for_s: 6.439
  kind: slow
  ramp_s: 1.839
  speed: 0.993
  target:
  - few
- at_s: 26.203
  for_s: 6.689
  fsync_ms: 346.724
  full: true
  kind: disk
  target:
  - value_store
- at_s: 30.965
  for_s: 7.992
  kind: budget
  share: 0.713
- at_s: 23.7
  both_ways: false
  for_s: 8.183
  from:
  - one_relay
  kind: partition
  on_heal: drop
  to:
  - serving
- at_s: 12.632
  cold:
    for_s: 2.43
    speed: 0.957
  for_s: 8.264
  how: silent
  kind: reclaim
  notice_ms: 0
  spread_ms: 12.37
  target:
  - half
- at_s: 16.607
  both_ways: false
  for_s: 2.872
  from:
  - some
  kind: partition
  on_heal: deliver_late
  to:
  - one_dispatcher
- at_s: 4.862
  for_s: 0.321
  how: graceful
  kind: crash
  pick: 0.2
  repeat:
    every_s: 2.184
    jitter_s: 0.2
    times: 9
  rolling: true
  target:
  - some
- at_s: 36.759
  for_s: 2.966
  how: reset
  kind: reclaim
  notice_ms: 200
  pick: 0.161
  repeat:
    every_s: 3.694
    jitter_s: 0.2
    times: 7
  rolling: true
  target:
  - opportunistic
- at_s: 16.657
  for_s: 2.476
  how: silent
  kind: reclaim
  notice_ms: 200
  pick: 0.151
  repeat:
    every_s: 3.506
    jitter_s: 0.2
    times: 7
  rolling: true
  target:
  - half
- at_s: 7.403
  for_s: 5.376
  kind: neighbor
  pick: 0.05
  ramp_s: 1.512
  share: 0.033
  target:
  - serving
- at_s: 35.258
  failover_s: 0.359
  for_s: 0.418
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
name: random-13000131
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 13000131
story: Random faults on ordinary-day.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
