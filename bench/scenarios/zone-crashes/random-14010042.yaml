duration_s: 40.0
events:
- at_s: 33.518
  for_s: 0.413
  kind: stall
  target:
  - value_store_leader
- at_s: 9.897
  for_s: 1.096
  how: graceful
  kind: crash
  target:
  - few
- at_s: 20.33
  for_s: 8.187
  kind: slow
  ramp_s: 0.77
  speed: 0.966
  target:
  - few
- at_s: 11.709
  cold:
    for_s: 1.658
    speed: 0.896
  for_s: 3.625
  how: silent
  kind: reclaim
  notice_ms: 0
  spread_ms: 72.148
  target:
  - opportunistic
- at_s: 25.116
  for_s: 1
  kind: false_notice
  target:
  - few
- at_s: 9.419
  cold:
    for_s: 2.745
    speed: 0.379
  for_s: 5.591
  how: reset
  kind: reclaim
  notice_ms: 0
  spread_ms: 11.461
  target:
  - opportunistic
- at_s: 25.04
  for_s: 5.954
  kind: budget
  share: 0.402
- at_s: 23.672
  cold:
    for_s: 0.284
    speed: 0.735
  for_s: 1.026
  how: reset
  kind: reclaim
  notice_ms: 0
  spread_ms: 40.686
  target:
  - opportunistic
- at_s: 1.614
  factor: 2.13
  for_s: 6.105
  kind: cost
  resource: feature
- at_s: 18.201
  delay_ms: 7.561
  for_s: 7.524
  jitter_ms: 0.521
  kind: network
  loss: 0.01
  target:
  - controller
- at_s: 7.217
  for_s: 0.511
  kind: budget
  share: 0.155
- at_s: 32.187
  both_ways: true
  for_s: 3.542
  from:
  - one_dispatcher
  kind: partition
  on_heal: drop
  to:
  - opportunistic
- at_s: 1.183
  for_s: 0.15
  kind: stall
  target:
  - one_dispatcher
- at_s: 21.692
  for_s: 3.642
  kind: neighbor
  pick: 0.05
  ramp_s: 0.064
  share: 0.028
  target:
  - serving
- at_s: 25.898
  failover_s: 3.937
  for_s: 8.95
  how: power_loss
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
name: random-14010042
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 14010042
story: Random faults on ordinary-day.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
