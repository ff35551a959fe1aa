duration_s: 40.0
events:
- at_s: 22.976
  both_ways: false
  for_s: 4.572
  from:
  - opportunistic
  kind: partition
  on_heal: deliver_late
  to:
  - one_relay
- at_s: 36.89
  for_s: 7.12
  kind: stall
  target:
  - controller_leader
- at_s: 34.084
  for_s: 9.457
  kind: stall
  target:
  - one_relay
- at_s: 37.559
  for_s: 2.119
  how: empty_disk
  kind: crash
  target:
  - controller
- at_s: 38.525
  for_s: 5.84
  kind: stall
  spread_ms: 9.278
  target:
  - half
- at_s: 18.265
  for_s: 2.125
  how: graceful
  kind: crash
  target:
  - one_relay
- at_s: 25.205
  cold:
    for_s: 2.087
    speed: 0.774
  for_s: 6.95
  how: silent
  kind: reclaim
  notice_ms: 0
  spread_ms: 11.123
  target:
  - half
- at_s: 24.638
  both_ways: true
  for_s: 0.522
  from:
  - one_relay
  kind: partition
  on_heal: drop
  to:
  - controller
- at_s: 35.157
  for_s: 0.717
  kind: stall
  target:
  - one_relay
- at_s: 18.953
  cold:
    for_s: 1.311
    speed: 0.948
  for_s: 7.958
  how: silent
  kind: reclaim
  notice_ms: 200
  spread_ms: 87.333
  target:
  - half
- at_s: 16.05
  for_s: 0.378
  fsync_ms: 161.597
  full: false
  kind: disk
  target:
  - value_store
- at_s: 14.081
  for_s: 1
  kind: false_notice
  target:
  - half
- at_s: 25.639
  both_ways: true
  for_s: 0.078
  from:
  - dispatcher
  kind: partition
  on_heal: deliver_late
  to:
  - some
- at_s: 35.101
  for_s: 5.879
  kind: other
  name: reports
  probability: 0.0
  slow: 4.474
- at_s: 2.819
  for_s: 7.104
  kind: neighbor
  pick: 0.05
  ramp_s: 0.698
  share: 0.034
  target:
  - serving
- at_s: 33.362
  for_s: 2.046
  how: reset
  kind: reclaim
  notice_ms: 200
  spread_ms: 97.672
  target:
  - zone:b
- at_s: 18.868
  failover_s: 1.589
  for_s: 2.788
  how: empty_disk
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
name: random-14010139
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 14010139
story: Random faults on ordinary-day.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
