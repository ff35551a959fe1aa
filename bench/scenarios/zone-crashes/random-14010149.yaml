duration_s: 40.0
events:
- at_s: 10.897
  delay_ms: 33.955
  for_s: 5.692
  jitter_ms: 18.231
  kind: network
  loss: 0.046
  target:
  - half
- at_s: 18.769
  for_s: 9.214
  kind: hot
  share: 0.313
  target:
  - shard
- at_s: 4.601
  cold:
    for_s: 1.384
    speed: 0.752
  for_s: 9.958
  how: silent
  kind: reclaim
  notice_ms: 0
  spread_ms: 50.12
  target:
  - opportunistic
- at_s: 23.695
  factor: 1.721
  for_s: 7.637
  kind: cost
  resource: feature
- at_s: 15.399
  cold:
    for_s: 0.179
    speed: 0.633
  for_s: 7.163
  how: silent
  kind: reclaim
  notice_ms: 200
  spread_ms: 12.954
  target:
  - half
- at_s: 13.759
  for_s: 2.397
  kind: clock
  step_s: -1386.479
  target:
  - clients
- at_s: 33.702
  for_s: 2.756
  how: instant_error
  kind: misreply
  probability: 0.544
  target:
  - opportunistic
- at_s: 26.691
  for_s: 5.182
  kind: stall
  spread_ms: 2.846
  target:
  - half
- at_s: 35.845
  for_s: 0.146
  kind: stall
  target:
  - one_dispatcher
- at_s: 4.283
  both_ways: false
  for_s: 0.111
  from:
  - some
  kind: partition
  on_heal: drop
  to:
  - one_dispatcher
- at_s: 24.599
  for_s: 7.7
  kind: stall
  target:
  - one_dispatcher
- at_s: 5.996
  for_s: 2.996
  how: silent
  kind: reclaim
  notice_ms: 200
  pick: 0.285
  repeat:
    every_s: 3.715
    jitter_s: 0.2
    times: 5
  rolling: true
  target:
  - half
- at_s: 33.195
  both_ways: false
  for_s: 2.487
  from:
  - zone:c
  kind: partition
  on_heal: drop
  to:
  - zone:a
  - zone:b
- at_s: 36.146
  failover_s: 3.65
  for_s: 4.087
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
name: random-14010149
others:
  reports:
    rate: 0.005
    latency_ms: 30
schema: 1
seed: 14010149
story: Random faults on ordinary-day.
traffic:
  load: 0.7333333333333334
warmup_s: 5.0
