duration_s: 40.0
events:
- at_s: 15.436
  for_s: 1.209
  kind: budget
  share: 0.127
- at_s: 31.735
  both_ways: true
  for_s: 6.99
  from:
  - half
  kind: partition
  on_heal: drop
  to:
  - controller
- at_s: 11.642
  for_s: 7.082
  kind: stall
  target:
  - one_relay
- at_s: 11.672
  delay_ms: 58.198
  for_s: 2.025
  jitter_ms: 2.75
  kind: network
  loss: 0.007
  target:
  - one_dispatcher
- at_s: 5.153
  factor: 2.907
  for_s: 2.29
  kind: cost
  ramp_s: 4.291
  resource: feature
- at_s: 26.717
  both_ways: true
  for_s: 6.57
  from:
  - zone:c
  - zone:a
  kind: partition
  on_heal: deliver_late
  to:
  - zone:b
- at_s: 2.619
  for_s: 5.181
  how: reset
  kind: reclaim
  notice_ms: 200
  spread_ms: 6.918
  target:
  - zone:c
- at_s: 37.008
  failover_s: 1.866
  for_s: 9.82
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
name: random-13000072
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 13000072
story: Random faults on ordinary-day.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
