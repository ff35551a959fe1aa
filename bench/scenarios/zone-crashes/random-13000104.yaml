duration_s: 40.0
events:
- at_s: 18.971
  for_s: 4.611
  kind: stall
  target:
  - controller
- at_s: 24.441
  cold:
    for_s: 2.171
    speed: 0.591
  for_s: 3.263
  how: reset
  kind: reclaim
  notice_ms: 0
  spread_ms: 62.651
  target:
  - half
- at_s: 38.01
  factor: 1.869
  for_s: 8.277
  kind: cost
  resource: heavy
- at_s: 21.652
  for_s: 3.018
  kind: stall
  target:
  - value_store_leader
- at_s: 8.971
  for_s: 2.572
  how: graceful
  kind: crash
  target:
  - some
- at_s: 25.915
  for_s: 0.387
  how: graceful
  kind: crash
  target:
  - one_dispatcher
- at_s: 20.179
  for_s: 0.388
  how: kill
  kind: crash
  target:
  - one_dispatcher
- at_s: 7.039
  delay_ms: 6.082
  for_s: 0.32
  jitter_ms: 2.933
  kind: network
  loss: 0.083
  target:
  - one_dispatcher
- at_s: 0.34
  for_s: 0.102
  kind: other
  name: reports
  probability: 0.433
  slow: 1.78
- at_s: 33.989
  for_s: 1.27
  how: graceful
  kind: crash
  pick: 1
  repeat:
    every_s: 2.785
    jitter_s: 0.2
    times: 9
  rolling: true
  target:
  - relay
- at_s: 5.024
  for_s: 2.361
  kind: neighbor
  pick: 0.05
  ramp_s: 1.359
  share: 0.021
  target:
  - serving
- at_s: 15.169
  for_s: 4.699
  how: reset
  kind: reclaim
  notice_ms: 200
  spread_ms: 61.563
  target:
  - zone:c
- at_s: 10.741
  failover_s: 2.504
  for_s: 2.925
  how: kill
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
name: random-13000104
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 13000104
story: Random faults on ordinary-day.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
