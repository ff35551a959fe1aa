duration_s: 40.0
events:
- at_s: 16.185
  for_s: 1.795
  kind: stall
  spread_ms: 18.82
  target:
  - opportunistic
- at_s: 38.276
  for_s: 8.615
  kind: stall
  spread_ms: 8.202
  target:
  - opportunistic
- at_s: 9.799
  delay_ms: 53.235
  for_s: 7.961
  jitter_ms: 11.258
  kind: network
  loss: 0.021
  target:
  - opportunistic
- at_s: 27.371
  for_s: 8.798
  how: power_loss
  kind: crash
  target:
  - value_store
- at_s: 14.216
  both_ways: false
  for_s: 9.047
  from:
  - relay
  kind: partition
  on_heal: drop
  to:
  - one_relay
- at_s: 21.516
  for_s: 1
  kind: false_notice
  target:
  - opportunistic
- at_s: 33.936
  for_s: 9.587
  how: kill
  kind: crash
  target:
  - few
- at_s: 22.309
  both_ways: true
  for_s: 4.843
  from:
  - one_dispatcher
  kind: partition
  on_heal: drop
  to:
  - clients
- at_s: 6.705
  both_ways: true
  for_s: 0.143
  from:
  - controller_leader
  kind: partition
  on_heal: deliver_late
  to:
  - dispatcher
- at_s: 29.818
  delay_ms: 59.446
  for_s: 7.609
  jitter_ms: 26.451
  kind: network
  loss: 0.064
  target:
  - one_dispatcher
- at_s: 32.841
  for_s: 1.723
  kind: neighbor
  pick: 0.05
  ramp_s: 0.718
  share: 0.055
  target:
  - feature
- at_s: 14.189
  for_s: 2.046
  how: silent
  kind: reclaim
  notice_ms: 200
  pick: 0.255
  repeat:
    every_s: 3.031
    jitter_s: 0.2
    times: 7
  rolling: true
  target:
  - half
- at_s: 14.614
  for_s: 0.385
  how: graceful
  kind: crash
  pick: 0.2
  repeat:
    every_s: 1.629
    jitter_s: 0.2
    times: 8
  rolling: true
  target:
  - some
- at_s: 32.146
  for_s: 3.518
  kind: neighbor
  pick: 0.05
  ramp_s: 2.895
  share: 0.112
  target:
  - feature
- at_s: 2.699
  for_s: 8.447
  how: silent
  kind: reclaim
  notice_ms: 0
  spread_ms: 55.592
  target:
  - zone:b
- at_s: 9.83
  failover_s: 0.182
  for_s: 5.689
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
name: random-14060007
schema: 1
seed: 14060007
story: Random faults on lopsided-replicas.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
