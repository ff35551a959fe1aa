duration_s: 40.0
events:
- at_s: 27.937
  delay_ms: 45.968
  for_s: 9.902
  jitter_ms: 25.431
  kind: network
  loss: 0.084
  target:
  - one_relay
- at_s: 19.322
  both_ways: true
  for_s: 2.308
  from:
  - some
  kind: partition
  on_heal: drop
  to:
  - controller_leader
- at_s: 20.178
  both_ways: true
  for_s: 8.265
  from:
  - one_dispatcher
  kind: partition
  on_heal: drop
  to:
  - opportunistic
- at_s: 12.217
  for_s: 7.534
  kind: stall
  target:
  - one_dispatcher
- at_s: 0.718
  for_s: 8.717
  kind: other
  name: reports
  probability: 0.0
  slow: 2.305
- at_s: 28.12
  for_s: 1.007
  how: reset
  kind: reclaim
  notice_ms: 200
  pick: 0.25
  repeat:
    every_s: 2.502
    jitter_s: 0.2
    times: 8
  rolling: true
  target:
  - opportunistic
- at_s: 38.718
  for_s: 7.904
  kind: neighbor
  pick: 0.05
  ramp_s: 1.661
  share: 0.09
  target:
  - feature
- at_s: 25.622
  failover_s: 3.534
  for_s: 4.667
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
name: random-13000061
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 13000061
story: Random faults on ordinary-day.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
