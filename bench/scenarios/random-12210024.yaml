duration_s: 40.0
events:
- at_s: 5.029
  cold:
    for_s: 2.785
    speed: 0.4
  for_s: 0.563
  how: reset
  kind: reclaim
  notice_ms: 0
  spread_ms: 42.994
  target:
  - half
- at_s: 4.108
  both_ways: true
  for_s: 0.941
  from:
  - serving
  kind: partition
  on_heal: deliver_late
  to:
  - controller_leader
- at_s: 16.083
  for_s: 4.595
  how: graceful
  kind: crash
  target:
  - half
- at_s: 9.329
  for_s: 1
  kind: false_notice
  target:
  - few
- at_s: 6.336
  delay_ms: 49.755
  for_s: 0.076
  jitter_ms: 26.464
  kind: network
  loss: 0.093
  target:
  - one_dispatcher
- at_s: 8.03
  for_s: 0.724
  how: graceful
  kind: crash
  pick: 1
  repeat:
    every_s: 3.117
    jitter_s: 0.2
    times: 4
  rolling: true
  target:
  - relay
- at_s: 0.538
  for_s: 0.646
  how: kill
  kind: crash
  pick: 1
  repeat:
    every_s: 1.575
    jitter_s: 0.2
    times: 6
  rolling: true
  target:
  - value_store
- at_s: 20.812
  for_s: 2.282
  how: graceful
  kind: crash
  pick: 0.2
  repeat:
    every_s: 2.793
    jitter_s: 0.2
    times: 4
  rolling: true
  target:
  - some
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
name: random-12210024
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 12210024
story: Random faults on ordinary-day.
warmup_s: 5.0
