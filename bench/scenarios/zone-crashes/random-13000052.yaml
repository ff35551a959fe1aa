duration_s: 40.0
events:
- at_s: 23.759
  both_ways: false
  for_s: 6.87
  from:
  - controller_leader
  kind: partition
  on_heal: deliver_late
  to:
  - few
- at_s: 4.308
  cold:
    for_s: 1.43
    speed: 0.592
  for_s: 9.819
  how: silent
  kind: reclaim
  notice_ms: 200
  spread_ms: 96.353
  target:
  - opportunistic
- at_s: 32.824
  for_s: 1.902
  how: old_disk
  kind: crash
  target:
  - one_relay
- at_s: 14.241
  for_s: 7.66
  kind: stall
  spread_ms: 15.097
  target:
  - half
- at_s: 22.455
  delay_ms: 14.341
  for_s: 3.596
  jitter_ms: 26.851
  kind: network
  loss: 0.079
  target:
  - relay
- at_s: 38.606
  both_ways: false
  for_s: 3.419
  from:
  - controller
  kind: partition
  on_heal: deliver_late
  to:
  - controller
- at_s: 34.832
  for_s: 5.491
  how: empty_disk
  kind: crash
  target:
  - relay
- at_s: 2.455
  for_s: 3.881
  kind: slow
  ramp_s: 1.745
  speed: 0.807
  target:
  - half
- at_s: 2.722
  both_ways: false
  for_s: 0.376
  from:
  - serving
  - feature
  - opportunistic
  kind: partition
  on_heal: drop
  to:
  - one_dispatcher
- at_s: 24.416
  for_s: 0.231
  kind: neighbor
  pick: 0.05
  ramp_s: 0.238
  share: 0.101
  target:
  - feature
- at_s: 35.616
  for_s: 3.825
  kind: neighbor
  pick: 0.05
  ramp_s: 1.52
  share: 0.101
  target:
  - serving
- at_s: 5.905
  for_s: 0.517
  how: graceful
  kind: crash
  pick: 1
  repeat:
    every_s: 2.691
    jitter_s: 0.2
    times: 9
  rolling: true
  target:
  - value_store
- at_s: 13.957
  both_ways: false
  for_s: 2.472
  from:
  - zone:a
  - zone:b
  kind: partition
  on_heal: deliver_late
  to:
  - zone:c
- at_s: 33.043
  failover_s: 1.045
  for_s: 5.065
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
name: random-13000052
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 13000052
story: Random faults on ordinary-day.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
