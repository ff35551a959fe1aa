duration_s: 40.0
events:
- at_s: 4.59
  for_s: 1.657
  how: kill
  kind: crash
  target:
  - controller
- at_s: 25.569
  for_s: 3.041
  kind: stall
  spread_ms: 7.718
  target:
  - half
- at_s: 17.972
  for_s: 0.215
  how: kill
  kind: crash
  target:
  - dispatcher
- at_s: 13.46
  both_ways: false
  for_s: 6.577
  from:
  - one_dispatcher
  kind: partition
  on_heal: drop
  to:
  - half
- at_s: 19.717
  for_s: 0.138
  how: graceful
  kind: crash
  target:
  - one_dispatcher
- at_s: 6.651
  for_s: 3.705
  kind: neighbor
  pick: 0.05
  ramp_s: 0.914
  share: 0.042
  target:
  - serving
- at_s: 37.894
  for_s: 4.226
  kind: neighbor
  pick: 0.05
  ramp_s: 0.929
  share: 0.142
  target:
  - feature
- at_s: 37.869
  for_s: 8.813
  kind: other
  name: reports
  probability: 0.0
  slow: 1.495
- at_s: 37.538
  factor: 3.453
  for_s: 1.982
  kind: cost
  ramp_s: 4.384
  resource: feature
- at_s: 7.347
  both_ways: false
  for_s: 2.421
  from:
  - zone:c
  kind: partition
  on_heal: drop
  to:
  - zone:b
- at_s: 23.33
  for_s: 0.337
  how: reset
  kind: reclaim
  notice_ms: 0
  spread_ms: 85.645
  target:
  - zone:a
- at_s: 37.894
  failover_s: 0.836
  for_s: 0.955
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
name: random-13000133
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 13000133
story: Random faults on ordinary-day.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
