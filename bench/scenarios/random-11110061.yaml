duration_s: 40.0
events:
- at_s: 12.929
  both_ways: false
  for_s: 7.916
  from:
  - one_relay
  kind: partition
  on_heal: drop
  to:
  - relay
- at_s: 36.644
  both_ways: true
  for_s: 4.907
  from:
  - clients
  kind: partition
  on_heal: deliver_late
  to:
  - controller
- at_s: 27.022
  for_s: 5.075
  how: power_loss
  kind: crash
  target:
  - controller_leader
- at_s: 17.88
  cold:
    for_s: 2.1
    speed: 0.307
  for_s: 5.229
  how: silent
  kind: reclaim
  notice_ms: 0
  spread_ms: 60.936
  target:
  - opportunistic
- at_s: 34.681
  for_s: 5.506
  how: power_loss
  kind: crash
  target:
  - controller_leader
- at_s: 4.743
  for_s: 1
  kind: false_notice
  target:
  - half
- at_s: 19.19
  both_ways: false
  for_s: 9.131
  from:
  - one_relay
  kind: partition
  on_heal: drop
  to:
  - half
- at_s: 12.54
  both_ways: true
  for_s: 2.816
  from:
  - one_relay
  kind: partition
  on_heal: deliver_late
  to:
  - opportunistic
- at_s: 1.778
  delay_ms: 39.214
  for_s: 6.784
  jitter_ms: 33.714
  kind: network
  loss: 0.043
  target:
  - one_dispatcher
- at_s: 2.498
  both_ways: true
  for_s: 9.791
  from:
  - shard
  kind: partition
  on_heal: drop
  to:
  - one_dispatcher
- at_s: 8.23
  both_ways: false
  for_s: 1.231
  from:
  - one_dispatcher
  kind: partition
  on_heal: drop
  to:
  - clients
- at_s: 3.16
  for_s: 0.881
  how: reset
  kind: reclaim
  notice_ms: 200
  pick: 0.114
  repeat:
    every_s: 1.721
    jitter_s: 0.2
    times: 5
  rolling: true
  target:
  - opportunistic
- at_s: 9.541
  for_s: 0.534
  kind: neighbor
  pick: 0.05
  ramp_s: 1.538
  share: 0.116
  target:
  - feature
- at_s: 18.067
  both_ways: true
  for_s: 2.717
  from:
  - zone:a
  kind: partition
  on_heal: drop
  to:
  - zone:c
- at_s: 35.925
  both_ways: true
  for_s: 2.661
  from:
  - zone:c
  - zone:a
  kind: partition
  on_heal: deliver_late
  to:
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
name: random-11110061
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 11110061
story: Random faults on ordinary-day.
warmup_s: 5.0
