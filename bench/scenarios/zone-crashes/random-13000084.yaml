duration_s: 40.0
events:
- at_s: 26.588
  for_s: 2.423
  how: graceful
  kind: crash
  target:
  - one_relay
- at_s: 26.524
  both_ways: true
  for_s: 4.631
  from:
  - controller_leader
  kind: partition
  on_heal: deliver_late
  to:
  - relay
- at_s: 4.18
  for_s: 8.713
  kind: stall
  spread_ms: 8.388
  target:
  - half
- at_s: 34.945
  for_s: 1.621
  how: instant_error
  kind: misreply
  probability: 0.546
  target:
  - opportunistic
- at_s: 32.104
  for_s: 6.326
  how: graceful
  kind: crash
  target:
  - some
- at_s: 15.093
  both_ways: true
  for_s: 4.984
  from:
  - serving
  kind: partition
  on_heal: drop
  to:
  - controller_leader
- at_s: 9.6
  for_s: 5.518
  kind: clock
  step_s: 2534.807
  target:
  - value_store
- at_s: 18.753
  cold:
    for_s: 0.441
    speed: 0.811
  for_s: 1.547
  how: silent
  kind: reclaim
  notice_ms: 200
  spread_ms: 28.696
  target:
  - opportunistic
- at_s: 22.465
  for_s: 0.302
  kind: stall
  target:
  - dispatcher
- at_s: 11.13
  for_s: 2.933
  how: graceful
  kind: crash
  target:
  - dispatcher
- at_s: 27.108
  for_s: 4.197
  kind: other
  name: reports
  probability: 0.0
  slow: 2.276
- at_s: 19.485
  for_s: 1.011
  kind: neighbor
  ramp_s: 2.975
  share: 0.401
  target:
  - opportunistic
- at_s: 23.711
  for_s: 3.308
  kind: other
  name: reports
  probability: 0.232
  slow: 1.964
- at_s: 31.656
  both_ways: false
  for_s: 4.03
  from:
  - zone:b
  - zone:c
  kind: partition
  on_heal: deliver_late
  to:
  - zone:a
- at_s: 32.484
  for_s: 6.495
  how: reset
  kind: reclaim
  notice_ms: 200
  spread_ms: 89.569
  target:
  - zone:c
- at_s: 17.613
  failover_s: 0.548
  for_s: 3.756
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
name: random-13000084
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 13000084
story: Random faults on ordinary-day.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
