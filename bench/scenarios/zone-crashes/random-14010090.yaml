duration_s: 40.0
events:
- at_s: 28.393
  both_ways: false
  for_s: 2.97
  from:
  - half
  kind: partition
  on_heal: drop
  to:
  - controller
- at_s: 22.004
  for_s: 4.945
  kind: stall
  target:
  - value_store_leader
- at_s: 25.817
  for_s: 7.062
  kind: hot
  share: 0.323
  target:
  - shard
- at_s: 37.366
  for_s: 0.821
  kind: hot
  share: 0.296
  target:
  - shard
- at_s: 37.206
  for_s: 6.093
  kind: hot
  share: 0.285
  target:
  - shard
- at_s: 37.699
  for_s: 7.479
  kind: stall
  spread_ms: 19.837
  target:
  - opportunistic
- at_s: 33.292
  for_s: 8.655
  how: empty_disk
  kind: crash
  target:
  - value_store
- at_s: 30.04
  delay_ms: 26.919
  for_s: 9.258
  jitter_ms: 31.609
  kind: network
  loss: 0.065
  target:
  - one_dispatcher
- at_s: 5.497
  for_s: 1.238
  kind: stall
  target:
  - dispatcher
- at_s: 6.746
  delay_ms: 11.097
  for_s: 2.625
  jitter_ms: 16.37
  kind: network
  loss: 0.07
  target:
  - one_dispatcher
- at_s: 3.967
  for_s: 4.144
  kind: neighbor
  pick: 0.05
  ramp_s: 0.447
  share: 0.086
  target:
  - feature
- at_s: 17.098
  for_s: 6.771
  kind: neighbor
  pick: 0.05
  ramp_s: 2.5
  share: 0.1
  target:
  - serving
- at_s: 27.863
  for_s: 5.509
  how: reset
  kind: reclaim
  notice_ms: 200
  spread_ms: 37.826
  target:
  - zone:b
- at_s: 12.484
  failover_s: 0.814
  for_s: 6.185
  how: power_loss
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
name: random-14010090
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 14010090
story: Random faults on ordinary-day.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
