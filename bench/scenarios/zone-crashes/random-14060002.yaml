duration_s: 40.0
events:
- at_s: 31.757
  for_s: 2.925
  kind: stall
  target:
  - controller
- at_s: 20.568
  for_s: 1.471
  how: instant_error
  kind: misreply
  probability: 0.17
  target:
  - opportunistic
- at_s: 9.277
  both_ways: true
  for_s: 9.073
  from:
  - few
  kind: partition
  on_heal: drop
  to:
  - controller
- at_s: 23.187
  both_ways: false
  for_s: 8.865
  from:
  - controller
  kind: partition
  on_heal: drop
  to:
  - some
- at_s: 3.566
  for_s: 5.425
  how: power_loss
  kind: crash
  target:
  - relay
- at_s: 3.565
  for_s: 4.213
  kind: stall
  spread_ms: 12.046
  target:
  - half
- at_s: 11.214
  for_s: 1
  kind: false_notice
  target:
  - half
- at_s: 6.472
  for_s: 2.032
  kind: budget
  share: 0.993
- at_s: 9.016
  for_s: 1
  kind: false_notice
  target:
  - opportunistic
- at_s: 29.854
  for_s: 2.577
  how: kill
  kind: crash
  target:
  - relay
- at_s: 1.892
  both_ways: false
  for_s: 0.029
  from:
  - one_dispatcher
  kind: partition
  on_heal: deliver_late
  to:
  - shard
- at_s: 29.804
  for_s: 9.19
  kind: neighbor
  ramp_s: 1.919
  share: 0.255
  target:
  - opportunistic
- at_s: 6.338
  for_s: 0.462
  kind: neighbor
  pick: 0.05
  ramp_s: 0.698
  share: 0.072
  target:
  - feature
- at_s: 14.168
  factor: 0.604
  for_s: 9.088
  kind: cost
  ramp_s: 2.358
  resource: heavy
- at_s: 32.039
  for_s: 5.44
  how: reset
  kind: reclaim
  notice_ms: 200
  spread_ms: 31.233
  target:
  - zone:c
- at_s: 33.168
  for_s: 4.708
  how: reset
  kind: reclaim
  notice_ms: 0
  spread_ms: 95.104
  target:
  - zone:b
- at_s: 18.374
  failover_s: 3.585
  for_s: 8.164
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
      replicas: 3
    b:
      replicas: 1
    c:
      replicas: 0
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
name: random-14060002
schema: 1
seed: 14060002
story: Random faults on lopsided-replicas.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
