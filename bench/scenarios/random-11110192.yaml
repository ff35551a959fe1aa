duration_s: 40.0
events:
- at_s: 37.81
  cold:
    for_s: 0.01
    speed: 0.307
  for_s: 3.5
  how: reset
  kind: reclaim
  notice_ms: 200
  spread_ms: 57.396
  target:
  - half
- at_s: 19.934
  for_s: 9.303
  kind: stall
  target:
  - one_relay
- at_s: 22.595
  both_ways: true
  for_s: 2.175
  from:
  - one_dispatcher
  kind: partition
  on_heal: deliver_late
  to:
  - controller_leader
- at_s: 30.723
  both_ways: true
  for_s: 0.357
  from:
  - clients
  kind: partition
  on_heal: drop
  to:
  - one_dispatcher
- at_s: 35.091
  both_ways: true
  for_s: 6.058
  from:
  - one_dispatcher
  kind: partition
  on_heal: drop
  to:
  - serving
  - feature
  - opportunistic
- at_s: 33.888
  for_s: 0.226
  how: graceful
  kind: crash
  pick: 0.2
  repeat:
    every_s: 1.042
    jitter_s: 0.2
    times: 9
  rolling: true
  target:
  - few
- at_s: 32.885
  for_s: 0.214
  how: graceful
  kind: crash
  pick: 0.2
  repeat:
    every_s: 1.476
    jitter_s: 0.2
    times: 5
  rolling: true
  target:
  - some
- at_s: 16.93
  for_s: 6.698
  kind: neighbor
  ramp_s: 1.806
  share: 0.229
  target:
  - opportunistic
- at_s: 28.713
  for_s: 8.806
  how: reset
  kind: reclaim
  notice_ms: 200
  spread_ms: 80.739
  target:
  - zone:c
- at_s: 6.65
  failover_s: 2.309
  for_s: 5.693
  how: empty_disk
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
name: random-11110192
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 11110192
story: Random faults on ordinary-day.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
